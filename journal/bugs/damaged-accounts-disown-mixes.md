# A backup with a damaged accounts.json took their earlier mixes from all designers

operator5/06, found by an independent tester (a model).

**Symptom.** After the restore of a good backup and then of one whose `accounts.json` was damaged, a designer could no longer change her mix
from 178d49d.

**Cause.** The restore takes an account that the backup lacks for a successor, which must not own the backup's mixes of its name. A backup without
that file lacks every account.

**Fix.** Without the file, whether damaged or missing, the step applies only to a home that shares no key with the backup.

**Rejected.** Skipping the step for every home: an account that was added on a new machine would own the mixes of an earlier one of its name.

**Test.** `TestBackupWithoutAccountsTakesMixesOnlyFromTheAccountsOfANewHome`.

**Cost.** In a home that shares a key with such a backup, a successor can own a mix without a `designer_id` that only this backup has. Nothing
in that backup tells the two accounts apart.
