# A join replaced the key before it failed on an unreadable file

A lead from the code by an independent tester (a model), shown by a test. A regression of 669826f.

- **How it showed.** With a damaged or newer `accounts.json`, `studio join` failed after the coordinator had replaced the key, so the home's key
  was refused. The workers were deleted too. A newer `sharing-revision.json` or `sharing-pending` also cost the key.
- **Cause.** The join first read those files after the enrollment.
- **Fix.** It reads them before it uses the invitation, where it also checks for a running agent.
- **Limit.** A join that fails after the enrollment for another reason, such as a full disk, must still be repeated with the same token.
- **Tests.** `TestJoinRefusesAnUnreadableFileBeforeItUsesTheInvitation`. `TestJoinAfterARestoreEndsTheLostMachinesTokens` now also asserts that a
  refusal beside a running agent leaves the key valid and the invitation unused.
