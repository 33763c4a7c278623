# A refresh missed pairs whose admission an outage had delayed

Found by a developer (a model), once, in a repetition of [the last promise check](../promise-check-round-end.md).

- **How it showed.** A rolled-back agent lost its session 0.3 s after its start. It uploaded 134 pairs for a waiting refresh, and reported the admission of 2 more 0.1 s later.
  Without the lost session, a restart passed 4 of 4 runs, and a rollback 3 of 3.
- **Cause,** inferred from the log. Pairs that wait for the coordinator are no change of the style, so `WaitForUpdate` returns without them, as a probe of an offline library confirmed. The refresh never waited again.
- **Fix.** A partner's refresh repeats that wait if its session has ended meanwhile.
- **Test.** `TestRefreshRepeatsAWaitDuringWhichItsSessionHasEnded`. The timing was not reproduced with real processes.
- **Cost.** One more scan after each such reconnection, and the training of pairs that were added since. A studio's own refresh does not wait for the coordinator, so it can still lack pairs that are added during an outage.
