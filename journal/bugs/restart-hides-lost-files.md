# A restart hides the loss of accounts.json or of a workspace

review10-join/05 and the remainder of review10-join/04, found by an independent tester (a model). Open, as part of operator10/03.

- **How it showed.** After the loss of `accounts.json` and a start, the log, the status and the backup reported nothing. Only `studio account list`
  shows the `restored-ID` accounts. The backup also names neither `lan.pem` nor a workspace that was lost before the start.
- **Cause.** These files are optional, and nothing stores that they existed.
- **Rejected, untried.** Failing each backup that has a placeholder. A restore of an older backup and a copied `workspaces/` create one too, without
  that loss, and a studio without workspaces gets none. A fix needs a stored list of the expected files, which was not attempted.
- **Test.** `TestKnownBugBackupOmitsAFileThatWasLostBeforeTheAgentStarted`, an expected failure.
- **Later.** A redesign replaced these tests. [The present state](../delisted-bugs.md) has their successors.
