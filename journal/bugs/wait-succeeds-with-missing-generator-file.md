# `mix status --wait` succeeded although the generator's file was gone

wait-missing-file, a remainder of wait-during-retraining, found by an independent tester (a model).

- **How it showed.** The file was removed under a running agent. The command exited with 0.
- **Cause.** The view came from the mix's record. Only a use of the generator or the daily scrub read the file.
- **Fix.** `WatchMixes` of one successful mix reads the file first, which starts the recovery of a missing or damaged one.
- **Cost.** One read of the file for each such call. The call fails if the file exists and cannot be opened.
- **Tests.** `TestWaitEndsOnlyAfterALostGeneratorIsTrainedAgain`; `TestWaitEndsOnlyAfterTheGeneratorOfALostStateIsTrainedAgain` has a lost `state/`.
