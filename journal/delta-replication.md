# How deltas are replicated

## Problem

At 125 MB/s of uploads, a plain Raft log sends every byte over every link of the leader, after a follower has already
sent it to the leader once. It also writes each delta twice: to the log, and to the store while its round is open.

| Design | Bytes on the busiest link, and sent by the leader, per uploaded byte (3 nodes; 5 nodes) | Disk writes |
|---|---|---|
| A. Deltas in the log | 1, and 2; 1, and 4 | log and store |
| B. The receiving node replicates the delta to a majority, and the log has its digest | 1/3, and 2/3; 1/5, and 4/5 | once |
| C. Deltas in the log, sent to all peers by the receiving node and appended by reference (chosen) | as B | as A |

B is commit 266a17b, and 1ef0027 removes it. It has the whole data path: its own TLS mesh, segment files with group
commit, checksums, reference counts, and reads at the commit of a round. It was never on by default, because it lacks
everything that makes it safe, so its figures are an upper bound for that design.

## Measurements

All are `sketchmix bench` at saturation, with every version checked.

Separate machines of 8 vCPUs (AMD EPYC Zen 5), whose links carried 50 to 270 MB/s each. Three runs of 8 s, with 400 studios
on two load machines. A and B alternate; C was built after them and ran 3 minutes later on the same machines. MB/s:

| Cluster, delta | A | B | C |
|---|---|---|---|
| 3 nodes, 16 KB | 32, 36, 50 | 73, 104, 113 | 110, 112, 122 |
| 5 nodes, 390 KB | 48, 51, 46 | 128, 132, 127 | 147, 148, 123 |
| 3 sites 30 ms apart, 390 KB | 78, 72, 65 | 119, 110, 117 | 105, 125, 125 |

One machine of 32 vCPUs (Zen 3), 3 nodes of 8 and one shared disk that took about 1.1 GB/s. One run each:

| Delta | A | B | Bytes written per uploaded byte: A, B |
|---|---|---|---|
| 1 KB | 37,100 uploads/s | 33,400 | 3.0, 2.0 |
| 16 KB | 114 MB/s | 148 | 2.5, 1.7 |
| 390 KB | 178 MB/s | 258 | 2.1, 1.3 |

One machine of 8 vCPUs (Zen 5) for nodes and clients, three alternating runs, in uploads/s:

| Delta | C | B |
|---|---|---|
| 1 KB | 18,560, 21,126, 19,912 | 16,571, 16,976, 19,449 |
| 16 KB | 3,424, 3,888, 3,670 | 4,458, 4,539, 4,324 |
| 390 KB | 234, 227, 229 | 313, 302, 326 |

## Decision

Wrong guess: after the runs on one machine, A looked good enough, and B's gain looked like a matter of disk writes alone.
On separate machines B was 1.6 to 2.7 times faster. The slowest link set A's throughput, and since a node acknowledges
after its own Apply, the clients of a node behind a slow link waited for seconds.

That gain comes from who sends the bytes, not from where they are stored. So C takes it in the transport
(`replica/transport/sharing.go`), and leaves the log, its recovery and its proof alone:

- A follower sends a proposal of 8 KiB or more to every peer. The leader's append carries the 16-byte batch ID instead.
- The receiver restores the entry before Raft sees it. A follower still acknowledges only data that it has synced.
- If the copy is late, the receiver closes the connection. To Raft that is a lost message, which it repeats with whole
  entries. The first limits were 250 ms, and then whole entries for 30 s; see the last section.

Where the links are not the limit, C gains nothing. On three machines with faster links, alternating runs at 390 KB gave 133, 145
and 129 MB/s with C, and 144 and 159 with an earlier build without it, which also flushed half as often.

Its cost: when a follower pauses with proposals in flight, or the link between two followers fails, commits can pause for
1 s and a reconnection, at growing intervals. The deterministic cluster test does not run the transport,
so C has its own tests, one of which cuts the link between the followers.

B keeps a gain of 17 to 45% at 16 KB and above where the disk or the CPU is the limit, and is no faster at 1 KB. It would need a second recovery protocol:
a node with an old disk must find every delta that the log names before it votes, a snapshot and a backup must include
them, a new leader can commit a digest whose holders are down, and a delta that was never proposed must be collected.
Each is a new way to lose an acknowledged delta, so C is the best overall.

The store now refers to a delta's offset in the log ([delta-storage.md](delta-storage.md)). That gives C the disk writes
of B: 1.7 bytes per byte at 16 KB, and 1.4 at 390 KB.

Also considered for C: the leader sends a reference only after the follower has reported the copy. That never stalls, but
it adds half a round trip to every commit, or sends the data twice exactly when the links are full.

## The fallback was a trap

Five nodes took 104 MB/s of 390 KB deltas over links of 30 to 130 MB/s. One copy came 250 ms late, and two followers asked
for whole entries. Their links to the leader could not carry all uploads, so they fell behind, their copies expired, and
they never caught up. When the leader was then killed, a majority needed one of them: no upload was acknowledged for 5 to
8 s, every node closed its sessions, and 15,000 clients dialed 111,000 times.

Now a follower waits 1 s for a copy, or until its proposer's connection ends. Copies stay for 10 s and 384 MiB instead of
4 s and 96 MiB. Only repeated failures suspend references, for 1, 3, 7, 15 and 30 s. In the same run on the same machines,
no follower lagged, the longest gap was 0.53 s, and there were 6,400 dials. These are single runs.

A follower that was more than 5 s behind still needed a link to the leader that is faster than all uploads together. See K16 in
[bugs/open-limits-of-replication.md](bugs/open-limits-of-replication.md).
