# `cluster status` called a saturated node unavailable

- **Symptom.** Beside a bench that completed over 1,000 mixes per second on 5 cores, it exited with 1 after 10 s, although the node reported itself as healthy.
- **Cause.** One timeout of 10 s covered the roster's refresh and the overview. They took up to 8.3 and 8.9 s. The overview reads every mix since
  the previous one, with a ninth of the state's lock, so its time has no bound.
- **Fix.** Each has its own timeout. The overview counts for half of its timeout, up to the last mix at its start, and the status warns if that was too short.
  Six calls with pauses of 15 s then all succeeded, in up to 12 s.
- **Wrong guess.** That the loop never ends while mixes arrive. Bounding it alone left 3 failures in 29 calls, against 1 in 38 before, on a loaded host.
- **Left.** While the node is saturated, the counts can stay behind, with the warning.
- **Test.** `TestOverviewAnswersWithIncompleteCountsBeforeItsTimeout`. The separate timeouts have none.
