# A backup omitted a lost workspace without an error

review10-join/04, found by an independent tester (a model).

- **How it showed.** `workspaces/ID` was lost under a running agent. The backup exited with 0 and had none of its photos.
- **Cause.** The backup visits only the directories that exist.
- **Fix.** The agent remembers the workspaces that it has found or created, and the backup names each missing one.
- **Cost.** None.
- **Tests.** `TestBackupNamesAWorkspaceThatARunningAgentHasLost`, `TestLostWorkspaceIsMissingAndARemovedOneIsNot`.
