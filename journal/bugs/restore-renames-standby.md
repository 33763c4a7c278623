# A restore renamed a standby to its host name

Found by an independent tester (a model).

**How it showed.** After a restore whose roster named another standby than its backup, `studio standby list` showed the host name.

**Cause.** A roster has no names, and each home replaced its stored name with the empty one before it reported.

**Fix.** A home keeps the stored names if the lease has none.

**Test.** `TestHomesKeepTheirNamesAfterARestoreFromARoster`.
