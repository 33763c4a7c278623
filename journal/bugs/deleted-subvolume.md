# A deleted Btrfs subvolume counted as an unmounted disk (deleted-subvolume)

- **Found by** a developer (a model), from the code.
- **Symptom.** The deposits of the deleted pairs served for up to 30 days.
- **Cause.** A mount point was a directory with another device number than its parent. Each subvolume has a number of its own.
- **Fix.** On Linux, it is a directory with another mount ID, which `statx` reports since version 5.8. Its device number must differ too, since [a later fix](bind-mount-counts-as-a-disk.md).
- **Left.** An older kernel still uses device numbers. Destroying a volume that is mounted by itself, as every ZFS dataset is, begins with an unmount, and looks like one.
- **Cost.** None.
- **Test.** `TestDeletedSubvolumeIsNotUnmounted`, with a substitute for `statx`. No real Btrfs file system was available. It replaces a test whose substitute for the
  device numbers gave a subvolume and a mount point the same answers, so that no fix could pass it.
