# A pair that was deleted during a takeover was still delivered

Found by an independent tester (a model).

**How it showed.** With one directory for both homes, a pair was deleted before the standby took over. Its deposit served until `studio style adopt`.

**Cause.** The successor waited for its directory to equal the agent's last scan, and could not tell a deletion from a lagging copy.

**Fix.** A standby tracks its directory while it follows; see [the design](../checked-pairs.md).

**Cost.** A standby scans like an agent, and hashes its copy once.

**Tests.** `TestPairThatAnEqualCopyHasLostIsDeleted`, `TestLaggingCopyEndsADepositOnlyForAPairThatItHad`, `TestCopyThatMissedARevertedChangeIsLagging`.
