# Each decision replayed the whole history

stress/12, found by an independent tester (a model).

- **How it showed.** A change of a list took 66 ms of CPU time at first, and 1.3 s after 900 changes.
- **Cause.** `Derive` cloned the whole consent for each record.
- **Fix.** It reuses the previous policy's consents. See [restrictions](../restrictions.md).
- **Cost.** None.
- **Tests.** `TestDecisionDoesNotReplayEarlierConsents`.
