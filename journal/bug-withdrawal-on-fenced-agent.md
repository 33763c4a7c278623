# A withdrawal on a fenced agent reported success

A lead from a model, which the test below reproduced.

- **How it showed.** `studio share none` on a second agent succeeded, although the acting agent kept sharing.
- **Cause.** A missing confirmation counted as an outage, during which this agent is the only one that can upload.
- **Fix.** A fenced agent stores the change, and fails with the statement that it is not in force.
- **Left.** Vetoes and policies lack this check, and a tentative agent does not count as fenced.
- **Test.** `TestWithdrawalOnAFencedAgentFails`.
