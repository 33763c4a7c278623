# An upload hid a lost workspace from the backup

review11-agent/04, found by an independent tester (a model).

- **How it showed.** A running agent lost `workspaces/owner`, and the account uploaded a photo. `studio backup` exited with 0 and named nothing.
- **Cause.** Each change creates a missing directory, and the backup named only absent ones.
- **Fix.** The store remembers that it has created an expected directory again, and the backup names its earlier content as missing.
- **Cost.** Each backup reports that until the agent restarts or the account is removed, even if the files are copied back.
- **Test.** `TestLaterChangeDoesNotHideALostWorkspace`.
