# A roster of 178d49d lacks a removed studio's key

review6-home/04, found by an independent tester (a model). It is open.

- **How it showed.** Under 178d49d: a backup, a second join and a removal. After a restore, the replaced key got the removal's answer with the
  style holders, and the last key was refused as unknown.
- **Cause.** A roster of version 1 has no key of a removed studio, so the restore repeats the removal on the backup's key.
- **Why it is open.** Neither the backup nor that roster holds the last key.
- **Rejected by reasoning.** Answering no key if the revision has risen since the backup: a change of the consent raises it like a join, so each
  studio that changed its consent before its removal would keep its unfinished mixes.
- **Test.** `TestKnownBugVersion1RosterLacksTheRemovedKey`.
