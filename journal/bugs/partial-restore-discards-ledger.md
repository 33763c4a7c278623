# Restoring one lost directory discarded the ledger

manual2/04

- **Found by** an independent tester (a model).
- **Symptom.** The recovery of `workspaces/` or `identity/` lost the ledger's entries and the names that were newer than the backup.
- **Cause.** A restore refused every home with a store, and advised moving the store away.
- **Fix.** It keeps an intact store that has the backup's owner, all its mixes and its newest ledger entry, and restores the rest.
  A workspace whose account is newer than the backup gets the account `restored-ID`.
- **Rejected.** Keeping every store of the same owner. One that was filled again from the coordinator would hide the backup's names and ledger.
- **Test.** `TestRestoreKeepsOnlyAStoreThatContinuesTheBackup`, `TestRestoreGivesALaterWorkspaceAnAccount`.
- **Cost.** The refusal of any other store now follows the reading of the archive.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
