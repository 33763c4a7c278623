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
- **On real processes.** A requester stores its version, so only one that has missed the delivery gains anything. It was stopped just before the commit and killed, and one of two partners withdrew.
  The restarted requester downloaded the average of all three, and the mix ended as `partial`.
- **Attempt.** `findVersions` also refused an unfinished mix whose version has an ended deposit or a dropped member, in 8 lines that do not touch `Apply`. The requester then did not get the average, but its mix
  was still `running` after 60 s and 13 refused downloads, and could never complete. The agent could fail the mix on that refusal, but one of 2f407166 would not. Any veto or deleted pair during the download of
  a version, which takes seconds on a slow link, would also fail a mix that must continue with the other partners or a replacement. The attempt was discarded.
- **Tests.** `TestVersionOfAMixThatAWithdrawalHasFailedIsRefused`. `TestVersionOfAMixThatContinuesLacksAnEndedDeposit` is the expected failure.
