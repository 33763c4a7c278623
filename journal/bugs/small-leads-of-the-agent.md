# Small leads about the agent and its commands

Independent testers (models) saw each once or read it in the code. Each test fails without its fix, except the last, which covers only the new timer.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a join, a command in the stopped home sent the new owner token to the ended standby | The cache of the homes' addresses is by path | A join deletes that entry | `TestJoinForgetsTheStandbyThatItHasEnded` |
| After a takeover and its reversal, a trainer got the `local_state` of the home's earlier term | That state is not replicated, and stayed | A takeover deletes it | `TestOnlyATakeoverDropsTheTrainingStateOfAnEarlierTerm` |
| On a full disk, a withdrawal of pairs was stored without its scan, so the other home's outdated copy counted as current | Only the withdrawal could use the reserved space | The scan's record uses it too, about 300 bytes per change | `TestScanIsRecordedOnAFullDiskLikeItsWithdrawal` |
| A YAML list for `hook` became one command with commas, and one for `--release` one path | Every list was joined | The first is refused, and a repeatable flag gets each item | `TestConfiguredListKeepsItsItemsAndIsNoShellCommand` |
| A damaged header made `studio restore` hash with up to 4 GiB | age's default limit of the work factor | The limit is 20, where every release writes 18 | `TestBackupWithAnExcessiveWorkFactorIsRefusedBeforeHashing` |
| An idle standby synced its store twice a second | A sync counted as a write | It does not | `TestSyncIsNoWriteThatNeedsAnotherSync` |
| On a laptop, the daily check of the generators could follow the weights' expiry, and the list of revoked nodes stayed old after a resume | The monotonic clock stops in a suspension | Both waits end by either clock, which they read every minute | `TestSleepOnBothClocksCountsASuspensionAndIgnoresAClockThatIsSetBack` |
