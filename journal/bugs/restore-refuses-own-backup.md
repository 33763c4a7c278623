# A restore refused the consortium's own backup as foreign

review2-last/03, a regression of 2a57c42, found by an independent tester (a model).

**Symptom.** A home without rosters restored a backup from before all joins, and a studio joined again. A later backup of the
original cluster was then refused.

**Cause.** The restored cluster's roster counted as a list of every key, but lacks those after its backup.

**Fix.** A restored cluster's roster is evidence only if it has a key from before its restore.

**Test.** `TestOnlyKeysFromBeforeARestoreShowThatABackupIsForeign`.

**Cost.** Such a home cannot notice a foreign backup. After two restores, a key from between them still counts as evidence.
