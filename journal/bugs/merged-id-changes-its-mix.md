# After a merge, the next restore changed which of two mixes an ID meant

operator5/05, found by an independent tester (a model).

**Symptom.** On a new machine a designer used the ID `spring` again for a mix of own styles, and the owner then restored a backup with the
earlier `spring`. The ID meant the new mix. After a further backup and a restore into an empty home, `draw spring` used the old one if that
had the lower number.

**Cause.** The index gave an ID to the first record that was written. That order differs between a merge, an import and a store that is filled
again after the loss of `state/`.

**Fix.** The mix with the latest `created_unix_ms` has the ID, and of equally old ones the lowest number.

**Rejected.** Putting the index into backups: it would still change after the loss of `state/`. Refusing the ID as ambiguous: that stops the
scripts that have used the new mix since its creation.

**Tests.** `TestRepeatedIDMeansTheNewestMixInAnyOrderOfWrites` and `TestRepeatedIDMeansTheSameMixAfterAMergeAndAnImport`.

**Cost.** An ID now moves if a home learns of a later mix with it, as an older disk image does from a later backup. The agent still creates no
second mix for an ID that it knows. If the new machine's clock was behind the creation of the earlier mix, the merge gives the ID to that one.
