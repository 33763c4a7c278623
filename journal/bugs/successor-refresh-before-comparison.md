# A successor answered a refresh with the previous drawings

Found by an independent tester (a model), in [the last promise check](../promise-check-round-end.md).

- **How it showed.** Both homes read one directory. The agent died between the import and the training of added pairs, and its successor served a partner's refresh with the earlier revision.
  The owner was advised to run `studio style adopt`. Release 2f407166 failed only without a standing deposit.
- **Cause.** Until the first comparison of its directory ends, a successor's styles are those of the records, which have no files. The update started on them and failed, and a refresh does not wait for a failed update.
  The scan of such styles also counted as the one that a refresh requires, so pairs that were added during the takeover were missed too. After `style adopt`, the update failed once more before the import.
- **Fix.** `waitForImport` waits for the first comparison, for a partner's refresh and for the studio's own. No training starts on a recorded revision while that comparison or an import is pending.
- **Test.** `TestUpdateWaitsForTheFirstComparison`, `TestUpdateFailsOnlyWhileTheCopyDiffers`.
- **Cost.** A refresh just after a takeover waits for one reading of the directory. Other mixes use the stored base at once. A copy that differs still serves the earlier training, as documented.
  Not changed: while the comparison runs, a style whose pair the other home has just withdrawn still reports the advice to adopt.
