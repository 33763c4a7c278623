# A generator from between two lost drops was taken as final

generator-between-drops, the remainder of review7-home/01, found by an independent tester (a model).

- **How it showed.** The cluster, the store and `ended-mixes-1` had lost the drops of a `partial` mix. A file from between two drops drew the
  style that was dropped last.
- **Cause.** Any file with one drop counted as final. An original is written before the mix ends, so it cannot show that no drop followed.
- **Fix.** With unknown drops, the agent takes a file only if no later drop was possible: it has one partner, whose drop would have failed the
  mix, or it was written after the success. Otherwise the mix says that the file may have a dropped style.
- **Cost.** A final original with several partners is hidden too, until a backup from after the end of the mix is restored. Its file stays.
- **Still open.** The rule applies when the coordinator reports the end, and needs the logged `partial` state. No fix was tried for the time before
  that report: `TestKnownBugGeneratorFromBeforeALoggedDropIsShownDuringAnOutage`. Without the log, no record has the drop.
- **Tests.** `TestGeneratorFileBetweenTwoUnloggedDropsIsHidden`, `TestLoggedPartialStateWithoutItsDropsGivesNoGenerator`.
