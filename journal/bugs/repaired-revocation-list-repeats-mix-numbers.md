# A restore repeated mix numbers after an older roster had repaired the revocation list

A remainder of restore-ignores-damaged-revocation-list.md, noted by its fixer (a model) and shown by a test.

- **How it showed.** After one restore and damage to the home's `revocations.der`, a second restore gave the number 60001 to a second mix.
- **Cause.** Opening the home replaced the damaged list with that of a roster from before the first restore, so the check of the list passed.
  The list had been the home's only count of restores.
- **Fix.** A restore also writes its count to the home's `profile.json`, and the next one takes the highest count. That covers a missing list too.
- **Rejected by reasoning.** Refusing the restore: the administrator may have no other copy of the list. Not repairing the list: a recovery would undo
  a revocation.
- **Cost.** One field in the unreleased version 2 of `profile.json`.
- **Limit.** A restore from another home, or by an earlier release, leaves no count there. Without an intact list or a roster of it, that is the known
  issue K9, K10.
- **Test.** `TestRestoreReusesNoMixNumberAfterAnOlderRostersRepair`.
