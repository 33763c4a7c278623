# A recovery of 178d49d that missed a listed survivor causes a loss without a warning

review10-core/07, found by an independent tester (a model). The loss is open.

**How it showed.** 178d49d listed three of seven nodes as survivors, and one died at the prompt. The command failed, but the other two
acknowledged a write and were lost. The remaining five were upgraded and recovered, without the write and without a warning.

**Cause.** That release starts node by node and stores no record, so the third node has no trace of it. The document's assertion excludes a recovery
that "reached none" of the survivors. The printed one said "without these survivors", which seems true of a node that the table listed.

**Fix.** The command prints the document's wording.

**Why the loss stays open.** The five disks and the home are the same as without that recovery. Only a warning for every loss of two of at least
six members below feature level 3 would cover it. That would fail the mixes of clusters that never had a recovery, so it was rejected.

**Cost.** None.

**Tests.** `TestPrintedAssertionAboutEarlierRecoveriesMatchesTheDocument`, and the expected failure `TestReleaseRecoveryThatMissedAListedSurvivorIsARisk`.
