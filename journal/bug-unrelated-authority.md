# `studio join --new-authority` accepts an unrelated consortium (open)

unrelated-authority, a lead of an independent tester (a model).

- **Symptom.** With the flag and the token of another consortium that uses the same studio ID, the home keeps its store. Its live mixes
  fail, and so does each new mix whose number a stored one has. No stored mix or generator is replaced.
- **Cause.** The flag is the owner's statement that the authority was replaced, and nothing can confirm it. An authority that a release has
  replaced carries no reference to its predecessor.
- **Rejected.** Requiring a studio that the cluster already knows, or a common mix, would refuse a legitimate restore from a backup that
  predates the studio's first join or first mix.
- **Test.** `TestKnownBugNewAuthorityAdoptsTheStoreOfAnUnrelatedConsortium`, an expected failure.
