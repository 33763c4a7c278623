# The removal of a holder's lost home caused no `holder_revoked`

A tester (a model) read it in the code. A test of the state machine reproduced it.

- **Symptom.** `studio standby remove` ends the key of a machine that has partners' styles, and those partners got no event, unlike after a revocation.
- **Cause.** Only a join and a revocation counted as the end of a key.
- **Fix.** From feature level 5, so does the removal of either home. The coordinator cannot tell a planned removal from a loss, as with a join.
- **Test.** `TestRemovalOfEitherHomeEndsAKeyFromLevel5`.
