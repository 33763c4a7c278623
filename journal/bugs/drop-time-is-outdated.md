# A waiting mix announced an outdated drop time

- **Found by** an independent tester (a model).
- **Symptom.** After the absence timeout was set to 40 s, the status said "in about 72 hours", and the mix failed 25 s later.
- **Cause.** The time was computed only when the wait began.
- **Fix.** From level 5, a change of the settings and an outage of a minute compute it again. Doing so on each visit of a mix would fork the state,
  because a restarted node visits more mixes.
- **Tests.** `TestDropTimeFollowsTheTimeoutAndAnOutage`.
