# A mix that had returned to the queue reported a stale status

load6/02, found by an independent tester (a model).

- **How it showed.** After a veto and a reconnection, a queued mix had `quorum: 3` for 3 active members, and `is_offline` for an online studio.
- **Cause.** `makeTransition` did nothing for a queued mix, so the status stayed as `requeueMix` had left it.
- **Fix.** From feature level 3, both call `updateRequeuedStatus`. A change of presence already makes a queued mix due on the next tick.
  A mix that has never started still reports no quorum and no presence.
- **Cost.** One status event per requeued mix and change of presence.
- **Test.** `TestRequeuedMixReportsTheCurrentQuorumAndPresence`.
