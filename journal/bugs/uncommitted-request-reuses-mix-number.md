# An uncommitted request in the survivor's log took the number of a lost mix

load2/02, found by an independent tester (a model).

- **Symptom.** A leader was cut off with a request that no follower had. The majority gave its number to another mix, and was lost. After
  a recovery from the former leader, that number meant two mixes.
- **Cause.** A recovery commits the source's whole log, and the numbers advance only after it.
- **Fix.** The tick of the recovery names the last mix number that the source had applied. Each later unfinished mix without a delta is deleted
  with its ID, so a repeated request gets a new number. A delta proves that the creation was committed.
- **Rejected.** Renumbering, or dropping the log's end. Those entries may have been acknowledged, and their mixes could have progressed.
- **Test.** `TestRecoveryForgetsMixesWithUncertainNumbers`.
- **Cost.** A mix that was acknowledged just before the loss is unknown afterwards instead of failed. A tester (a model) saw that for 2 of
  343 mixes once, while the warning named only the last index. It now also names the index after which a mix is forgotten. Such a mix
  has no delta and would fail anyway, whereas keeping it can give one number to two mixes for good.
- **Left.** The log's end can also commit a version that differs from the lost history's, in a mix that then fails. The tester saw that once
  in 7 recoveries under load. `TestKnownBugUncommittedDeltasOfASurvivorForkTheLastVersion` shows it. Read in the code, not shown: the log's
  end can end a mix that it has created, as by a withdrawal, and that mix keeps its number.
- **Why the version stays.** The survivor has the same log and the same commit index in two cases: the lost majority has committed the log's end
  and acknowledged its deltas, or it has replaced that end. The home's roster holds no versions, so nothing tells them apart. Keeping
  the receipt forks it in the second case. Deleting it loses, in the first, an acknowledged receipt before the entry that the command
  names as kept. No rule satisfies both, so the receipt stays: its mix fails, and no later round builds on it.
