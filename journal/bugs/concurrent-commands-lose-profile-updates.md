# Concurrent commands of an administrator lost each other's changes (load6/01, review6-files/01, review6-files/02)

Found by two independent testers (models).

**How it showed.** Of 10 concurrent `cluster certificate issue admin` commands in one home, 2 to 4 succeeded and were missing from `certificate list`.
Once, under load, one of two concurrent `cluster add` commands lost its pending admission and could not be repeated. That did not repeat, so its cause is inferred.

**Cause.** `UpdateProfile` read, changed and wrote `profile.json` under a mutex of the process only. The revocation list and the roster had the same mistake: a slower
command replaced a newer one with its own.

**Fix.** These writes and the reissue of the home's certificate hold a lock on the identity directory, and work on what is stored then.

**Failed attempt.** 9943225 locked a file, and only in an administrator's home. If root created it with umask 027, the home's owner could no longer issue or revoke
(review6-files/01). `cluster move` also computed its change before it took the lock, and concurrent ones lost 26 of 60 addresses (review6-files/02).

**Not chosen.** Pebble's lock, which `cluster add` uses, fails instead of waiting.

**Cost.** The dependency github.com/gofrs/flock, and on Windows an empty file in the home; that variant was only compiled. A process that is suspended during such a
write blocks the others' writes. On a network file system, the lock of a directory may exclude only the processes of one machine.

**Tests.** `TestConcurrentCommandsKeepEachUpdateOfTheProfile`, `TestSlowerCommandKeepsTheNewerStoredRevocationList`, `TestConcurrentCommandsKeepTheNewestRoster`,
`TestConcurrentMovesKeepEachAddress` and `TestHomeLockCreatesNoFile`. Each fails without its fix.
