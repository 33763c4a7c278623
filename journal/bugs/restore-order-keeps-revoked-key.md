# Two restores in chronological order kept the revoked key

- **Found by** an independent tester (a model).
- **Symptom.** The coordinator refused the home, and the later backup's tokens failed.
- **Cause.** A restore installed only missing identity files.
- **Fix.** The key of the later join replaces the other, with its profile, lease and LAN key. The coordinator's time of each join orders them.
- **Cost.** None.
- **Left.** Two keys from before the decision log have no order, so the home's stays.
- **Tests.** `TestRestoreKeepsTheLaterKeyInAnyOrder`.
