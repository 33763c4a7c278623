# `studio join --new-authority` accepted an unrelated consortium (open for a restored one)

unrelated-authority, a lead of an independent tester (a model).

- **Symptom.** With the flag and the token of another consortium that uses the same studio ID, the home kept its store. Its live mixes
  failed, and so did each new mix whose number a stored one had. No stored mix or generator was replaced.
- **Cause.** The flag is the owner's statement that the authority was replaced, and nothing checked it.
- **Fix.** Only a restore replaces an authority. A home with the key or the store of another authority asks for a restored cluster, and any
  other cluster refuses before it redeems the invitation. The home keeps its credentials.
- **Cost.** A consortium that starts again with `cluster init` needs new homes. Its mix numbers would repeat in the old ones.
- **Open.** An unrelated consortium that has been restored passes, and nodes of earlier releases do not check. A replaced authority carries no
  reference to its predecessor, and a restore needs no home that could name it.
- **Rejected.** Requiring a studio that the cluster already knows, or a common mix, would refuse a legitimate restore from a backup that
  predates the studio's first join or first mix.
- **Test.** `TestNewAuthorityIsRefusedByAConsortiumThatWasNeverRestored`, and the expected failure
  `TestKnownBugNewAuthorityAcceptsAnUnrelatedRestoredConsortium`.
