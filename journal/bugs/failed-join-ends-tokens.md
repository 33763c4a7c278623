# A failed join ended a restored home's tokens

A lead from a model, which the test below reproduced.

- **How it showed.** `studio join` with a replaced invitation failed, and the home had lost its tokens and workers.
- **Cause.** They ended before the enrollment.
- **Fix.** They end after it, and before the new credentials are stored.
- **Cost.** After a join that is interrupted between the two, they stay valid until it is repeated.
- **Test.** `TestJoinAfterARestoreEndsTheLostMachinesTokens`.
