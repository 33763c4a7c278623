# A studio's restore failed if a directory of the home was another file system

A lead of an independent tester (a model).

- **Symptom.** `studio restore` failed with a cross-device error.
- **Cause.** It extracted the backup into the home, and renamed the files into `state/`, `workspaces/` and `identity/`.
- **Fix.** The store and the generators are extracted inside `state/`. The other files are copied.
- **Test.** `TestRestoreRenamesNoFileIntoADirectoryOfTheHome`.
- **Cost.** The designers' kept files are written twice, and the home's file system needs room for them during the restore.
