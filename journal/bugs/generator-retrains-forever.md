# After a cluster restore, a lost generator was retrained without end

tools/13, found by an independent tester (a model).

**Symptom.** The status said "training it again", and the agent downloaded the versions every 5 s.

**Cause.** The restored cluster had failed the mix at an earlier version, which the agent took for a temporary error.

**Fix.** That error is permanent, so the status advises restoring the studio's backup.

**Test.** `TestGeneratorOfAMixThatARestoreFailedIsReportedAsLost`.
