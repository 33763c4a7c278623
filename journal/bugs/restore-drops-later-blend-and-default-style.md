# A disk image's saved blends and default styles hid those of a later backup

A lead of an independent tester (a model), confirmed by the tests below.

**Symptom.** After the restore of a later backup into a disk image, an account had the image's default style, and the backup's version of a
named blend was lost.

**Cause.** The merge kept the home's value of whatever both had.

**Fix.** `accounts.json` stores the time of each change of a default style, and the later one is taken. A named blend that differs is added as
`NAME (restored 1)`.

**Rejected.** Preferring any backup that is outside the home's history: the home may have changed the value after that backup was written.

**Tests.** `TestRestoreTakesTheLaterDefaultStyle` and `TestRestoreKeepsBothVersionsOfANamedBlend`.

**Cost.** Two optional fields in the unreleased version 3 of `accounts.json`. An older backup's version of a blend also returns as a copy. An
earlier release stored no time, so its backup replaces no default style. The weights last used with a mix stay the home's.
