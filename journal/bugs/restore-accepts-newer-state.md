# A restore accepted a state of a newer format

**IDs:** tools/10. **Found by** an independent tester (a model).

**How it showed.** The restore revoked the old nodes, and the new ones could not load their state.

**Cause.** The command copied the stream without reading it.

**Fix.** It loads the backup's own roster before it changes anything, which checks the format.

**Test.** `TestRestoreRefusesABackupWithoutStateOrOfANewerFormat`. **Cost.** None beyond that of restore-forgets-records.md.

The finder's script was run in a copy that edits state format 3. An independent tester (a model) found its assertion unchanged.
