# Replication: core, log, store and failover

## Problem

Every node must hold every acknowledged delta, at up to 125 MB/s, and uploads must resume within 1 s of the leader's death.
The same code has to run in a deterministic test. Recovery has [its own entry](node-recovery.md).

Each design below was chosen by reasoning and then measured as a whole. No alternative was built, so no change has a gain
of its own to report.

## Decisions

**The core owns the election timer.** etcd raft draws its timeout from `crypto/rand`, and `cryptotest.SetGlobalRandom` rules out
parallel tests. It also cannot shorten the timeout when the leader is known to be dead. So only a leader ticks Raft; a follower
calls `ForgetLeader` and `Campaign` from its own seeded timer. A refused redial starts a pre-vote after one tick, staggered by 60 ms
per voter. Wrong evidence costs nothing while a majority follows the leader. Missed ticks are dropped, so a starved node does not
blame its peers.

**One storage task of each kind is outstanding.** The core merges whatever arrives meanwhile into the next. Group commit therefore
lives in the deterministic core, and the goroutines only call one function in a loop.

**The log is segment files, not Pebble.** The design measurements gave Pebble 320 to 400 MB/s at 2x write amplification and a raw
append 500 to 1,150 MB/s. A log needs no sorted keys, and truncation is an unlink. Each record carries the offset up to which the file
was already synced. That separates a torn last write, which is dropped, from damage to a write that was durable, which is
corruption. A random salt per segment keeps a client's payload from imitating a header.

**The store has no write-ahead log.** The log is truncated only behind an explicit flush. A delta that is deleted within one 32 MiB
memtable is written once per node. A snapshot is loaded into a new Pebble directory, and the log write that accepts it names that
directory, so installation is atomic without a second protocol.

**Proposals are repeated only when provably lost.** A resend on a timer would push 400 KB again exactly when the cluster is slow, and
a late copy could apply after the caller's next command. A replicated deduplication table would need expiry. Instead a batch is tagged
with a term and a sequence number, and the leader appends it only in that term and in increasing order. Once the proposer applies a
later batch of its own or a later term, the batch can never appear. After 200 ms without an answer it sends a 16-byte empty batch to
force that decision.

**Reads wait for the term as well as the index.** A sole voter answers ReadIndex before it has committed in its term, and the commit
index is stored only together with entries, so the index alone could be stale after a restart.

**A leader leaves for a slow disk only if its followers are ahead of it.** On a host where every fsync is slow, an election would not help.

## Measurements

`BenchmarkPropose`: three nodes in one process, `GOMAXPROCS=6`, one disk, AMD EPYC Zen 5 with 32 vCPUs at a load average of 28 to 44
from other work. Each write is followed by a deletion, which is not counted. Writes/s (p99 in ms) of every run:

| Value, clients | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| 1 KiB, 1 | 1,299 (1.2) | 292 (9.1) | 335 (9.0) | 434 (5.6) |
| 1 KiB, 1,024 | 75,369 (32) | 34,665 (58) | 32,836 (78) | 55,191 (42) |
| 16 KiB, 256 | 11,711 (61) | 6,473 (114) | 6,684 (101) | 9,046 (79) |
| 390,000 bytes, 48 | 658 (174) | 426 (275) | 428 (409) | 660 (174) |

Each run lasts about 3 s, so none shows sustained throughput, and etcd was not run beside them. Peak RSS of the three nodes and the
clients together was 850 to 926 MB. Idle, the three used 46 MB and 9% of one core together.

Roofline: `dd oflag=dsync` wrote 1.0 GB/s in 1 MiB blocks and took 0.3 ms per 4 KiB block. Three logs on that disk allow 340 MB/s; the
best run reached 75% of that. The profile of run 1 is flat: `write` and `read` 13%, `pwrite` and `fdatasync` 11%, `memmove` 10%, garbage
collection 7%, Pebble flushes 6%, AES 5%. Raft's clone of each entry and the encoding of batches are 1% each. Not tried: buffering
below TLS (one system call per 16 KiB record now), and reusing segment files so that `fdatasync` commits no metadata.

`BenchmarkFailover`, 20 trials: an abrupt stop took a median of 23 ms (maximum 26) in one run and 26 ms (maximum 43) in another. A paused
event loop took 1,189 ms (maximum 1,199). The stop is in-process: it closes the sockets as the kernel does after SIGKILL.

## Wrong guesses

- Pebble's `DataCorruption` event was expected to report every failed checksum. It does not fire for a read of a blob file, so a node
  kept running with a damaged value. The test that flips one bit in a blob file found it. Reads now report corruption themselves.
- A failed `pebble.Open` was expected to return its error. It can leave a compaction running, which then panics. The test that fails
  each file system call in turn found it under the race detector. The first fix, a compaction
  concurrency of zero during `Open`, made Pebble divide by zero and was reverted. A scheduler now holds compactions back instead.
  The panic was seen once and did not recur in 25 runs without the fix, so the fix rests on the stack trace.
- `MemFS.CrashClone` with a percentage of unsynced data iterates over a map, so it is not repeatable. The cluster test keeps none or all
  of the unsynced data and tears the last log write itself.
