# A recreated directory that had been bind-mounted counted as an unmounted disk

- **Found by** an independent tester (a model), on real processes in a mount namespace.
- **Symptom.** The studio's systemd unit bind-mounts `styles/` for `ReadWritePaths`. After `rm -r styles && mkdir styles`, a partner's new mix
  still used the deposit of the deleted pairs, and could for 30 days.
- **Cause.** Since [the fix for Btrfs](deleted-subvolume.md), every bind mount was a mount point. The deletion of its directory from another namespace detaches it, as an unmount does.
- **Fix.** A mount point has both another mount ID and another device number than its parent.
- **Cost.** The unmount of a bind mount within one file system ends its pairs' deposits, as it did before that fix.
- **Test.** `TestRecreatedBindMountPointIsNotUnmounted`.
