# A backup of a damaged identity file restored nothing

manual2/01

- **Found by** an independent tester (a model).
- **Symptom.** The backup exited with 0. Its restore failed, or left a home whose agent did not start.
- **Cause.** The backup copied the files without decoding them, and the restore treated each error in them as fatal.
- **Fix.** The backup decodes the credentials, the JSON files and the models, and names the damaged, unreadable and missing ones. The
  restore names damaged files and gives them the suffix `.unreadable`. Without intact credentials it asks for a join, and then
  identifies the studio by the owner in the archive's header.
- **Rejected.** Renaming the damaged records of the styles too. Their absence would release held pairs, and their damage only pauses training.
- **Test.** `TestDamagedIdentityFileIsNamedAndCostsOnlyItself`, `TestBackupNamesAMissingGeneratorAndMissingSealingKeys`.
- **Cost.** None. Identity files have no checksum, so damage that still decodes is not found.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
