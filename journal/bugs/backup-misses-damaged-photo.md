# A backup missed damaged photos, and a restore did not repair them

agent/13, found by an independent tester (a model).

**Symptom.** `studio backup` exited with 0 although one kept photo was damaged and one missing. Restoring an intact backup brought
neither back.

**Cause.** The backup copied the directory without the index's checksums, and the restore skipped each file that the home's index
listed.

**Fix.** The backup walks the index, verifies each file and names the failures. The restore replaces each file that fails the same
check.

**Test.** `TestBackupNamesDamagedPhotosAndRestoreRepairsThem`.

**Cost.** A restore reads the photos that the home already has.
