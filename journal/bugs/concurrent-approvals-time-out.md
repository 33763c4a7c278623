# Concurrent approvals timed out without any fault

Found by a model that measured the peak on separate machines, with a script that approved each mix at once.

- **Symptom.** 86 of 502 calls of `ApproveMix` failed after 5 s, all at the four busiest studios. Their mixes would have waited for 3 days.
- **Cause.** Each approval was a widening of its own, which takes two round trips, and only one widening runs at a time. At 200 ms that is 2.5 approvals a second. The uploads of
  [a deposit per mix](../deposits-under-change.md#styles-that-deposit-per-mix) lengthened the round trips.
- **Fix.** An approval takes the waiting ones of the same owner into its record, up to 64. Each keeps its own timeout and its own guard against a later restriction.
- **Gain.** With 100 mixes in 10 s among 10 studios at 16 pixels and 200 ms, the failed calls fell from 121 to 0, and the p99 from 31.7 to 2.0 s. Both runs had the grants.
- **Cost.** `studio history` shows such approvals in one line.
- **Tests.** `TestConcurrentApprovalsShareTheirRoundTrips`, `TestLateOrAbandonedApprovalEntersNoOtherRecord`, `TestApprovalInAnUnansweredRecordIsRepeatedOrUnknown`.
