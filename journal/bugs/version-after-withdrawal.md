# A requester could download a mix's version after a partner's withdrawal

ID: withdrawn-average. A tester (a model) read it in the code. A test of the state machine reproduced it.

- **Symptom.** After `studio share none` had failed a mix, its requester could download the version for 7 days. With a private requester and one partner,
  the version is that partner's delta. It has no head.
- **Cause.** `GetDeposit` refused a failed or cancelled mix, and the reads of versions did not.
- **Fix.** They now do, for a mix of deposits. The requester of a complete mix already has its version.
- **Still open.** A mix that continues, with other partners or with a replacement, serves the version that it has committed, and its generators are
  trained against that average. No head of the ended deposit is used, and the owner is told of that holder from the commit on.
- **Considered.** Withholding the version until the replacement arrives would block the mix: only a refused `GetDeposit` starts a replacement, and a requester
  sends that after it has the version. The delta would also still be in it. A real fix commits a second version, which the hash chain, the reuse rules and
  agents of 2f407166 do not allow for. It was not built. It would not stop a requester that wants the delta, because a mix commits only while its requester is online, and sends the version at once.
- **Tests.** `TestVersionOfAMixThatAWithdrawalHasFailedIsRefused`. `TestVersionOfAMixThatContinuesLacksAnEndedDeposit` is the expected failure.
