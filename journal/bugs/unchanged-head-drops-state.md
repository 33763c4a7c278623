# An unchanged head or seven killed trainers dropped local_state

connectors/16, and the lead that seven kills in one round drop `local_state`. Found by an independent tester (a model).

- **Symptom.** The task after one unchanged head, or after seven lost leases, had no `local_state`.
- **Cause.** The unchanged head was marked as an invalid result, and lost leases counted as the trainer's exceptions.
- **Fix.** An unchanged head is an ordinary error. Lost leases count toward the report of a failing trainer, but not toward
  dropping its state.
- **Test.** `TestUnchangedHeadCountsAsAnException`, `TestLostLeasesKeepTheLocalState`.
- **Cost.** A `local_state` that kills the trainer's process, instead of raising an exception, is never dropped. The mix shows as
  failing.
