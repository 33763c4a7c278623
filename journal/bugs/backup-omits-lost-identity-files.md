# A backup omitted a lost accounts.json without an error

operator10/03, found by an independent tester (a model).

- **How it showed.** `accounts.json` was deleted under a running agent. The backup exited with 0 and had no account.
- **Cause.** The backup lists `identity/`, and most files there are optional, so it could not tell a lost one from one that never existed.
- **Fix.** The agent names each missing file whose entries it has in memory: accounts, workers, limits, models, decisions, deletions and own styles.
  `studio model disable` now also succeeds without the model's file.
- **Rejected, untried.** Writing those files again from memory. A backup would then undo an intended deletion.
- **Still open.** A file that was lost before the agent's start is not named. Nor are the descriptions, the revisions and the definitions of local mixes.
  That needs a stored list of the expected files, which was not built: `TestKnownBugBackupOmitsAFileThatWasLostBeforeTheAgentStarted`.
  The testers' review10-join/04 and 05 are of this kind: see restart-hides-lost-files.md.
- **Cost.** None.
- **Test.** `TestBackupNamesTheIdentityFilesThatARunningAgentHasLost`.
- **Later.** A redesign replaced these tests. [The present state](../delisted-bugs.md) has their successors.
