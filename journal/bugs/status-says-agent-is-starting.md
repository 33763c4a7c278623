# `studio status` said that a running agent is starting

starting-status, a lead of an independent tester (a model).

**Symptom.** While a later style awaited its import, the state was `starting`. That also hid an outage.

**Cause.** The command read `is_ready` as the end of the start, as the page did before b4beb4d.

**Fix.** The state names the style and its progress, and a missing connection beside it.

**Test.** `TestStatusNamesALaterStyleInPreparationAndAnOutage`. **Cost.** None. `--json` is unchanged.
