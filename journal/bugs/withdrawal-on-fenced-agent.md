# A withdrawal on a fenced agent reported success

A lead from a model, which the test below reproduced.

- **How it showed.** `studio share none` on a second agent succeeded, although the acting agent kept sharing.
- **Cause.** A missing confirmation counted as an outage, during which this agent is the only one that can upload.
- **Fix.** A fenced agent stores the change, and fails with the statement that it is not in force.
- **The same mistake.** On the real programs, `studio veto`, `policy`, `describe` and `model disable` also succeeded there, and by the code so did `style remove`, and any change on a tentative agent, such as a disk image in its first 15 s. All now use `checkInForce`. `studio approve` already failed.
- **Cost.** `studio policy` waits up to 5 s for the coordinator, as `share` does. After a reboot, an unconfirmed change fails until the coordinator finds the previous process offline.
- **Test.** `TestWithdrawalOnAFencedAgentFails`, `TestVetoPolicyAndDescriptionOnAFencedAgentFail`.
