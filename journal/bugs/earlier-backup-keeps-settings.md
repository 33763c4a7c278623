# An earlier backup's models and limits outlasted a later one's

- **Found by** an independent tester (a model), as a lead from the code. A package test confirmed it.
- **Symptom.** After a join and the restores of an earlier and a later backup, a disabled model stayed enabled and the limits were outdated.
- **Cause.** The files of the first restore counted as the owner's choices.
- **Fix.** The history records the archive and the digests of those files. An archive that lists the former as a predecessor replaces or
  removes the files that are unchanged since.
- **Test.** `TestLaterBackupReplacesOnlyUnchangedRestoredSettings`.
- **Cost.** Two fields. A release's backup is in no history of its home, so its settings stay if it is restored first.
