# A backup from after the loss of accounts.json took a designer's mixes

review10-join/03, found by an independent tester (a model). A regression of 6cdc9e8.

- **How it showed.** After restores of the backups from before and after the loss, a designer could not rename his mix of 178d49d.
- **Cause.** The restore recognized lost accounts by the missing file, which the agent's start now writes.
- **Fix.** In a related home, a backup with a placeholder shows a successor only if it has another holder of that name, present or removed.
- **Still open.** A file that was written again and has no placeholder, as after `account add`, looks like one from which a release removed the
  account. The restore grants less, and an owner can still change the mix: `TestKnownBugBackupWithRecreatedAccountsDisownsAMix`.
- **Cost.** That of damaged-accounts-disown-mixes.md, now also for a backup with a placeholder.
- **Test.** `TestBackupWithPlaceholdersKeepsTheMixesOfALostAccount`.
- **Later.** A redesign replaced these tests. [The present state](../delisted-bugs.md) has their successors.
