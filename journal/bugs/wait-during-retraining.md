# `mix status --wait` ended before a lost generator was back

wait-during-retraining, found by an independent tester (a model).

- **How it showed.** The command exited with 0 while the agent trained the generator again, so the `draw` after it failed.
- **Cause.** `WatchMixes` ends at a final state, and the command checked only for an unrecoverable generator.
- **Fix.** At the requester, the command then polls until the mix has a generator, cannot get one, or is deleted.
- **Cost.** It waits without a limit while training is paused or pairs are missing, as for a live mix, and prints the reason.
- **Test.** `TestWaitEndsOnlyAfterALostGeneratorIsTrainedAgain`.
