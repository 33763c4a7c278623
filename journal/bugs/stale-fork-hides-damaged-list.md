# A superseded fork kept a damaged revocation list from being repaired

**ID:** load5/06. **Found by** an independent tester (a model). cd48a2b introduced it.

**How it showed.** A home had once seen a fork. It revoked an administrator, its `revocations.der` was damaged, and it recovered from a node
that lacked the revocation. That administrator was served again.

**Cause.** The home took the lists of its rosters only if it had none, and `revocation-forks.der` had supplied an old one. A damaged
`revocation-forks.der` beside an intact list was not repaired either.

**Fix.** A command always adopts the lists of the home's rosters. The union ignores those that add nothing.

**Test.** `TestRosterRepairsEitherFileOfAForkedList`.

**Cost.** Every administrator's command reads the home's rosters.
