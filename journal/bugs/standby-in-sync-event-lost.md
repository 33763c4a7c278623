# `standby_in_sync` was lost in a restart

standby/09, found by an independent tester (a model).

- **How it showed.** After `standby_out_of_sync` and a restart of the agent, the return of the standby caused no event. Each restart repeated the
  first event.
- **Cause.** Only the agent's term remembered it, in memory.
- **Fix.** The detector keeps it in its stored condition, like the other paired events. The removal of the standby ends it too.
- **Tests.** `TestOnlyALongAbsenceOfTheStandbyCausesOnePairOfEvents`. `TestOnlyALongAbsenceIsOutOfSyncForAMinute` keeps the half of the earlier test
  that concerns the lease.
