# After a restart, a refresh used the old one-time training

review2-backup/08, found by an independent tester (a model).

**Symptom.** A refresh ended outdated if the agent had restarted since the model's last use.

**Cause.** The wait for an update returned at once while the stored base was not in memory.

**Fix.** It first requests the base of a usable style, and waits until that is loaded or has failed.

**Test.** `TestWaitForUpdateCoversAStoredBaseThatIsNotLoaded`.
