# Concurrent commands of an administrator lost each other's changes (load6/01)

Found by an independent tester (a model).

**How it showed.** Of 10 concurrent `cluster certificate issue admin` commands in one home, 2 to 4 succeeded and were missing from `certificate list`.
Once, under load, one of two concurrent `cluster add` commands lost its pending admission and could not be repeated. That did not repeat, so its cause is inferred.

**Cause.** `UpdateProfile` read, changed and wrote `profile.json` under a mutex of the process only. The revocation list had the same mistake: a slower
command replaced a newer stored list with its own.

**Fix.** In an administrator's home, both writes and the reissue of the home's certificate hold a file lock, and first adopt the stored lists.

**Not chosen.** Pebble's lock, which `cluster add` uses, fails instead of waiting. Nodes and studios get no lock file, because one that root created could
exclude the service's user.

**Cost.** The dependency github.com/gofrs/flock, and an empty file in the home. A command that is suspended during such a write blocks the others' writes.

**Tests.** `TestConcurrentCommandsKeepEachUpdateOfTheProfile` and `TestSlowerCommandKeepsTheNewerStoredRevocationList`. Both fail without the fix.
