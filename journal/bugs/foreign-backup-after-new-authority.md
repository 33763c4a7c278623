# After a new authority, a restore accepted a foreign backup

review2-final/02, a regression of a2daebf, found by an independent tester (a model).

**Symptom.** Once the studios had joined a new authority, its home restored another consortium's backup without a refusal.

**Cause.** Only current keys from before a restore counted as evidence, and a new authority revokes them all.

**Fix.** A studio's earlier keys count too.

**Test.** `TestReplacedKeysOfANewAuthorityShowThatABackupIsForeign`.

**Cost.** A roster holds only the latest join's time. So if a studio joins twice after a restore to before all joins, in a home
without earlier rosters, the original cluster's backup is refused. The message says how to proceed.
