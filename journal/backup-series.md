# Which scheduled backups a home may delete

A restored copy deleted the live studio's backups, and a home that had lost `state/` deleted the last backup with its ledger. Both
have one cause: a backup was deleted by a home whose state does not descend from it.

| Option | Result |
|---|---|
| The schedule's key names the owner (before) | The key is in every backup and on the standby. Both bugs reproduced. |
| A restored home writes no backups | It leaves a moved studio without any, and misses copied homes and a lost `state/`. Not built. |
| The lease's directory ID, from an inode and its change time | A recursive `chown`, as some container platforms run at each start, changes it, and the backups would pile up. Not built. |
| A random series ID in the store's directory, with the time of its latest backup | Chosen. |

The file is neither replicated nor archived, and goes whenever the store is lost or rebuilt. A file-level copy has it too, so a home that
finds a later backup of its series than the one it remembers begins a new series. A crash between a backup and that note does the same,
which costs only disk space.

A new series would still make an old state the newest file. So an automatic backup begins one only while the coordinator admits the agent,
and a fenced agent writes none. An established series continues offline, a minute after the start.

Keeping the last complete backup was not enough: a file that is added after one loss and then lost too is only in incomplete backups.
Their names now have a digest of what they lack, and the last of each digest stays until a complete one follows.

Two guesses were wrong. "The file goes whenever the store is rebuilt" did not hold for a rebuild that the backup's own export caused, so the
ID is now stored before the export. And a session's state is outdated after a sleep, so a backup now confirms the lease.
