# A stalled node held up a backup, and downloads had no rate

ID: R30. Recorded by the project's developers (models).

- **Backups.** A node whose disk stalled after the first chunk kept `cluster backup` waiting until its timeout, because that node still answers pings and no other attempt starts during a
  response. After 30 s without a byte, the command now starts again with another node. It counts bytes and not chunks, since a chunk takes 105 s on the slowest link. Into a pipe, it fails instead.
  Test: `TestBackupLeavesANodeThatStallsInItsStream`.
- **Downloads.** A version or a checkpoint is read under the lock that Apply needs, and a studio could repeat that without any rate, and without taking the bytes. It is now charged for
  what is read, at 64 MB a second. Test: `TestDownloadsThatAreNeverSentAreChargedForTheirRead`.
- **What remains.** One read still holds the lock for the time that copying and decoding its record takes. Reading it without the lock was not built: Apply replaces a checkpoint and
  its rows, so each such read would need a check and a retry.
