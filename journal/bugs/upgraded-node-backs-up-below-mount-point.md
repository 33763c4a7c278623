# An upgraded node adopted the mount point of its absent backup disk

Found by an independent tester (a model).

- **How it showed.** Its first start preceded the mount. It wrote below the mount point, and refused the real disk afterwards.
- **Cause.** A home of an earlier release names no directory, which looked like a first use, and only the marker identified the disk.
- **Fix.** Every node creates the file with that name before its membership file. A home with only the latter has run an earlier release, and has used
  its directory, unless it wrote to the default one within two intervals. The node's own roster or backup counts as the marker.
- **Cost.** A node whose `--backup-directory` changes to another at the upgrade needs one `touch`.
- **Tests.** `TestUpgradedNodeWaitsForItsBackupDisk`, `TestNodeCreatesABackupDirectoryThatItHasNotUsed`.
