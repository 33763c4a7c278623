# A recovery copy reported a revocation that the running agent did not enforce

Found by an independent tester (a model), on real processes.

- **How it showed.** In a studio without a standby, `studio account reset` in a stopped home that a restore had created exited with 0. The original's agent kept accepting the token until its restart, and then suspended all tokens.
- **Cause.** The command took the coordinator's commit for enforcement. Only an agent checks tokens, and one without a standby reads the commit point only when it connects or decides.
- **Fix.** In a restored home that has not joined since, the commands that end a token, a worker or a model exit with 1, and say that the change is not in force. They still commit it, so that every other home suspends that access.
- **Rejected by reasoning.** Polling in every agent would add a read per studio and interval for a rare mistake.
- **Cost.** The exit status is also 1 if that home is the studio's only one.
- **Left.** A home that was copied with another tool is not marked as restored.
- **Test.** `TestResetInARecoveryCopyIsNotReportedAsInForce`.
