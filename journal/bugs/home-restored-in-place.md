# A home that was restored in place took over without confirmed data (standby/02)

Found by an independent tester (a model).

**How it showed.** After `rsync -a --delete` from an older copy, the standby took over, and a confirmed account was missing.

**Cause.** The directory ID comes from a file that never changes, so the tool skipped it.

**Fix.** A running home changes the size of `state/directory-stamp` each second, so the tool must replace that file. It then sets the modification time, which
no longer equals the change time, and the next start takes a new directory ID. This covers the holder's home too.

**Cost.** One truncation per second, without an fsync, in a home with a standby.

**Later.** This misses Windows, a tool that keeps no times, and a disk image. [A sequence in the lease](standby-image-takes-over.md) covers those in a standby.

**Test.** `TestRestoreInPlaceChangesTheDirectoryID`.
