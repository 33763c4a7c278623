# What cannot be checked is not shared

## Problem

Testers made partners draw deleted or edited pairs in five ways. Each time, a deposit served because nothing had shown it to be invalid: the scan had failed, an edit
awaited its decoding, the home was stale, a successor's copy differed, or the edit was outside the 32 KiB that identified a file.

## Design

A deposit now needs proof. Each reading of the directory gives the set of the pairs' hashes by style, without a slot, and a deposit serves while that set has its
revision. Only an unmounted file system and a lagging copy are excepted.

| Question | Choice | Rejected, and why |
|---|---|---|
| What identifies a pair in the log? | The ID that revisions already had, a hash of all bytes | A second field beside the old ID: two undecoded pairs with one middle would still share a key. |
| What selects the sample? | Still the hash of the middles | The full hash would change the revision of every style above the sample's size at the upgrade. |
| How is the log upgraded? | The first scan moves each entry from a pair's former ID, in an ordinary record | Accepting both IDs in each rule would keep the old mistake in all of them. |
| What if hashing takes minutes? | The lowest content IDs go first, and the directory is listed again every 10 s | One long scan hides deletions. Counting unhashed files as absent would record a withdrawal for each renamed directory. |
| How does the deposit end? | By a commit without a record | A record makes the complete home stale if a restored one has written it, and drops the digest by which a stale home verifies its pairs. |
| What is unmounted? | A remembered mount point that is none now, while the path still leads into it | Device numbers change with each mount. An error code cannot tell an empty mount point from a deleted directory. |
| What is lagging? | A copy that has not equalled the version of the last recorded scan | Remembering digests accepts a copy that has missed the reversal of a change. |
| When does a once equal copy count? | After a scan with everything mounted | At the start: a standby that mounts the lost agent's share would lose the styles that it can serve from the records. |

A home keeps the mount points, that version and the pairs that it has had in `state/data-directory-v1`. Without the file, an unmounted directory counts as deleted and a
differing copy as lagging.

## Cost

`go test ./internal/dataset/pairfiles -run NONE -bench Hashing` has 18,000 pairs of 300 KB and 2,000 of 8 MB, which are 21 GB. The runs alternated on 4 cores of
a shared AMD EPYC at a load average of about 50, with the files in the page cache.

| | Before | After |
|---|---|---|
| First scan | 1.5, 1.6, 1.9 s | 7.8, 8.8, 9.1 s; three earlier runs took 9.0 to 13.1 s |
| Bytes read by it (computed) | 1.3 GB | 22.7 GB |
| Later scans | 0.18, 0.19, 0.21 s | 0.23, 0.28, 0.29 s |
| Stored fingerprints, without decodings | 1.6 MB | 2.0 MB |

From a share at 100 MB/s, the first scan would take about 4 minutes, which delays the first training. It uses all cores and ignores the active hours. The upgrade
reads every file that was never decoded, and a renamed file is read again. No request for a mix waits for any of this in a studio that has its deposits.

Two homes of release 2f407166 with 2,400 pairs of 160 KB, about 50 of them held, were upgraded as real processes, one without its caches. Both kept their revisions and deposits. With the
directory then renamed, the deposit ended after 5.2 and 5.4 s. It was back 0.7 and 0.8 s after the directory, and a mix that had waited completed.

## Limits

- A synchronization client that removes a directory looks like a deletion. On Linux, [mount IDs](bugs/deleted-subvolume.md) tell a Btrfs subvolume from a mount.
- A mount that blocks instead of failing stops the scans. The deposits stay, as for any unreachable file system, and the status says so after 2 minutes.
- A pair that a lagging copy loses is [in a replicated table](bugs/lagging-copy-forgets-deletion.md), and not in the log, so a home that never gets that table deposits it again.
- An edit outside a file's middle, made before the first scan of this release and not yet decoded, keeps its original's entry in the log until its decoding.
  A revision that has the original still ends.
