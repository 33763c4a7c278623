# A restore failed if `state/generators` was a file system of its own

A lead of an independent tester (a model).

- **Cause.** The generators were renamed from a staging directory in `state/`.
- **Fix.** They are copied, like the other files.
- **Test.** `TestRestoreRenamesNoFileIntoADirectoryOfTheHome`.
- **Cost.** A restore writes each generator twice.
