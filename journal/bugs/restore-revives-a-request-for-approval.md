# A cluster restore undid a shown approval and round counts (clients10/07)

- **Found by** an independent tester (a model).
- **Symptom.** An approved mix with four rounds raised `approval_expired` and showed 0 rounds once the restore had failed it.
- **Cause.** `mergeFinalStatus` kept only the held drops.
- **Fix.** It also keeps approvals, which are permanent, and the higher counts with their revision, unless the mix has succeeded.
- **Cost.** The agent shows rounds that the coordinator has lost.
- **Test.** `TestFailureKeepsTheApprovalAndTheRoundsThatARestoreHasLost`, which fails without the fix.
