# A repeated restore said that valid tokens had not been restored

review-agent/06, found by an independent tester (a model).

**Symptom.** After a kill, the second run took the first run's key for a new enrollment, and omitted the advice to join.

**Cause.** The notice followed that run's result instead of the home's state.

**Fix.** It follows the marker of restored tokens.

**Test.** `TestJoinAfterARestoreEndsTheLostMachinesTokens`.
