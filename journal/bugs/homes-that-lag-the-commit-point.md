# Open: three effects of a home that lags the commit point

Found by an independent tester (a model), in the loads of [the last promise check](../promise-check-round-end.md). None shares more than the owner allows. No fix was written, for these reasons.

- **status-lag.** The status is the home's own policy, and the coordinator announces no commit. Reading the commit point for each status would make the command wait during an outage, when it is needed most.
- **unstored-restriction.** A restriction is enforced and reported also if the disk refuses it, and the next process then lacks a committed record. Not reporting it would leave a deleted pair's deposit in use, which is worse.
- **outdated-list.** `DecideMix` uses the home's own list, so a rolled-back home leaves a mix that only a missed widening allows. The tester saw it after a `studio share`, but the test needs no command.
  Pausing the mix instead would have to tell a missed widening from a restriction that the coordinator has lost, on the path that enforces consent. That was too risky for the last change of a release.

The tests of these IDs are in `internal/studio/decisions/known_bugs_test.go`.

Two further leads have no test. Once, `studio share` in the home of a standby with a full disk said "no agent is running", although the agent ran: that text precedes every unconfirmed fallback to the home, and the case was not reproduced.
Changes of the cluster's leader delay a takeover by design, because the logical clock stands still for 5 s after each. The manual now says so.
