# `studio join --new-authority` accepted an unrelated consortium

unrelated-authority, a lead of an independent tester (a model).

- **Symptom.** With the flag and the token of another consortium that uses the same studio ID, the home kept its store. Its live mixes
  failed, and so did each new mix whose number a stored one had. No stored mix or generator was replaced.
- **Cause.** The flag is the owner's statement that the authority was replaced, and nothing checked it.
- **First fix.** Only a restore replaces an authority. A home with the key or the store of another authority asks for a restored cluster, and any
  other cluster refuses before it redeems the invitation. The home keeps its credentials.
- **Fix for a restored consortium.** The time of the first audit event is the consortium's origin. Every later backup has it, also one of an
  earlier release, and no replicated rule changes. A node writes it into each studio certificate. The join sends that of the home's
  certificate, and a cluster with another origin refuses.
- **Fix for nodes of earlier releases.** They ignore both fields of the request (a lead of another tester, a model). A node now confirms the
  check in its response. Without that, the join fails and the home keeps its credentials. The old node has redeemed the invitation, but a
  repetition with the same key is accepted and checked after the upgrade. Another home needs a new token, as the error says.
  Nothing that an old node tells a studio shows a restore.
- **Cost.** `--new-authority` needs upgraded nodes, which the documented order of an upgrade provides. A consortium that starts again with `cluster init` needs new homes. Its mix numbers would repeat in the old ones. A studio's
  certificate has one more extension.
- **Fix for an unknown origin.** The join is refused unless the cluster knows the home's previous key, or the owner passes `--same-consortium`.
  That showed that a cluster with models could have no origin: its first event preceded its first tick. The origin is now the first event with a time.
- **Rejected.** Requiring a studio that the cluster already knows, or a common mix, would refuse a legitimate restore from a backup that
  predates the studio's first join or first mix. Naming the predecessor in the new authority's certificate: a backup does not hold its
  authority, and a restore needs no home that could name it.
- **Test.** `TestNewAuthorityNeedsANodeThatChecksTheRestore`, `TestNewAuthorityIsRefusedByAConsortiumThatWasNeverRestored`, `TestNewAuthorityAcceptsOnlyTheHomesOfTheRestoredConsortium`, and
  `TestNewAuthorityOfAnUnknownOriginNeedsConfirmation`.
