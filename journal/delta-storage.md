# Where an open round's deltas are stored

## Problem

A node wrote each delta to the Raft log, and again to Pebble, whose compactions rewrote it although it lives for one
round. Over 10 minutes that was 3.3 to 3.6 bytes per uploaded byte, and 125 MB/s held in one run of two. At 16 KB,
flushes, compactions and reads of Pebble were a fifth of a node's CPU.

## Options

| Option | Outcome |
|---|---|
| Keep the deltas in memory | No: 7,500 mixes of 390 KB hold 6 GB |
| Replicate them outside the log | Built and removed ([delta-replication.md](delta-replication.md)) |
| Value files of our own for deltas and versions | Not built: it repeats Pebble's blob files, and its index grows with the retention time |
| Hard links from the store to log segments | Not built. The log would need no change, but a linked segment cannot be reused. |
| The store records a delta's offset in the log and pins that segment | Chosen (451f479) |

The index has one entry per delta of an open round, so it stays in memory, and each flush writes it as one value. A
snapshot or backup carries the deltas as ordinary keys, so their format is unchanged. When more than 2.5 times the live
bytes are pinned, the emptiest segments' deltas move into Pebble. With exponential lifetimes that would move about 8%.

A cache of recent deltas was planned and proved unnecessary: a read from the page cache takes 2 µs at 1 KB.

## Reusing segments

Three writers, 512 KiB per sync, 16 MiB files, in MB/s per writer:

| New files | With `fallocate` | With `O_DIRECT` | Old files, renamed and overwritten |
|---|---|---|---|
| 252, 241 | 226 | 223 | 528, 427 |

On the separate machines, a synced append took 160 to 216 MB/s and an overwrite 1,200 to 2,300. Each segment already had
a random salt, so a replay ignores old records. Its header now also names the oldest segment that a replay needs.
[library-review.md](library-review.md) has what a review found in this design.

## Measurements

Three nodes and the clients on 5 vCPUs of Zen 5 each, with one disk. One run of 8 s each; both changes together.

| Delta | Uploads/s before, after | Bytes written per uploaded byte | p99 at saturation |
|---|---|---|---|
| 1 KB | 23,961; 27,012 | 3.3; 3.0 | 243; 216 ms |
| 16 KB | 4,943; 7,259 | 2.5; 1.9 | 680; 184 ms |
| 390 KB | 296; 462 | 2.0; 1.3 | 1,027; 370 ms |

With the deltas gone, Pebble holds only versions and records:

| Change | Its own gain |
|---|---|
| Blob reference depth 1,000 instead of 32, and a flush per 64 MiB of log instead of 32 | 2.3 to 1.9 bytes per byte at 16 KB after 30 s, and no more throughput |
| Depth 4,096 instead of 200, with garbage ratio 0.35 instead of 0.5 | 7,500 mixes of 390 KB: 2.0 bytes per byte became 1.45 in the same minutes. It is 1.6 over 20 minutes. |
| Files of 16 MiB instead of 2 | 16 KB: 10,817 and 11,683 to 10,956 and 12,210 uploads/s. Creating files had been 5% of the CPU. |

## Wrong guesses

- After a `dd` test the disk seemed to bound 16 KB at 1.5 times etcd. On an idle host it took 1.6 GB/s, and the CPU was the limit.
- A depth of 200 looked ample at 16 KB. It is 13 GB of uploads, so at 390 KB it rewrote each version about five times.
- `Scan` was meant to omit the deltas in the log. The deterministic test compares whole stores, so it now merges them.
- Memory seemed to leak in `TestLoadDiskAndMemoryAreFlat`: 700 to 950 MiB, with 410 MiB of it in Go. With cgo, Pebble's
  caches use the C allocator. With `CGO_ENABLED=0` it is level at 550 to 600 MiB, so the README builds that way.
