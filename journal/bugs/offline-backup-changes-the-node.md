# The offline backup changed the node that it read

**IDs:** operator/01, operator/08, operator/15. **Found by** an independent tester (a model).

**How it showed.** After a crash with over 8 MiB of unflushed writes, `cluster backup --offline` deleted studios and versions from the
node. It also migrated a directory of 1dd2685, left root's files in it, failed on a full or read-only disk, and replaced a good
backup with an empty one if the node had not copied the state yet.

**Cause.** It opened the replica as a node does. The uncommitted entries went into a discarded batch, which consumed the deferred
writes of the committed ones, and the scan then drained the incomplete buffer into Pebble with the advanced checkpoint.

**Fix.** The directory is opened through a file system that refuses every change, with Pebble in read-only mode and a shared lock.
All entries are applied to the write buffer, which is never drained, and the stream merges it with the store. A replica without
records is refused. A temporary copy was rejected: it needs the state's size in free space.

**Tests.** `TestOfflineBackupHasUncommittedEntriesAndChangesNoFile`, `TestOfflineBackupRefusesANodeThatHasNotCopiedTheState`.

**Cost.** The writes since the node's last flush stay in memory. Outside Linux, the lock still needs write access to the empty `LOCK`.
