# A backup does not name a workspace whose directory was emptied

review12/02, found by an independent tester (a model). It is open.

- **How it showed.** A running agent lost a workspace's index and files. The backup exited with 0.
- **Cause.** `ListMissingDirectories` checks only the directory, and an empty one looks like that of a new account.
- **Why it is open.** No fix was tried. The store would have to remember which indexes it has read or written.
- **Test.** `TestKnownBugEmptiedWorkspaceIsNotReportedAsLost`.
