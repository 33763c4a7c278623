# Coordinator throughput

## Problem

The target is 1,000 studios, 7,500 mixes and 125 MB/s, and twice etcd's puts at 1 KB and 16 KB. At the start (62217b5) three
nodes of 8 vCPUs took 16,300 uploads/s of 1 KB and 4,450 of 16 KB, where etcd took 20,600 and 5,000.

Two kinds of machine appear below. "Large" has 32 vCPUs of AMD EPYC Zen 3, 8 for each node and 8 for the clients, and one
disk. "Small" has 8 vCPUs of Zen 5 for nodes and clients together. All are virtual machines on shared hosts, whose speed
varied by up to half between consecutive runs.

## Roofline

Per node, for cohorts of 4. An update is half the bytes of its deltas at 16 KB, and a quarter at 390 KB, where the budget caps it.

| Resource | Floor per upload: 1 KB, 16 KB, 390 KB | Ceiling |
|---|---|---|
| Averaging, at 270 MB/s per core | 8, 60, 1,450 µs | |
| Validating a third, hashing at 2 GB/s | 1, 10, 170 µs | |
| TLS, socket and file copies at 1 GB/s per core: 3.6 to 4.5 bytes per byte | 5, 72, 1,400 µs | |
| All three, on 8 cores | 14, 142, 3,000 µs | 570,000/s, 56,000/s, 1,000 MB/s |
| Disk, with each delta and update written once | 1.5, 1.5, 1.25 bytes per byte | Large: 1.1 GB/s for three nodes, so 240, 240 and 290 MB/s |
| Network, with one download per member | 1 byte in, and 1 to 1.3 out, per byte | 2.5 Gbit/s for 125 MB/s with slack |
| Memory | About 1 KB per mix. Weights are never in memory. | |

The copy and hash rates are estimates; the codec and disk rates were measured. So the disk bounds 16 KB (15,000/s) and
390 KB on the large machine, and at 1 KB the fixed costs per message do, which this table leaves out. The first round of changes
reached 7% of the CPU ceiling at 1 KB, about half of the disk's at 16 KB, and 49 to 61% at 390 KB.

## First round of changes

| Change | Its own gain |
|---|---|
| AVX2 kernels for the codec | Averaging 35 to 269 MB/s per core, and validating 442 to 1,783. On the large machine, averaging had been half of a node's CPU at 16 KB. |
| Parallel decoding, delta reads, encoding and publishing in Apply, with the next row | Small, 1 KB: 12,769, 11,736, 12,708 to 14,110, 13,992, 15,841 uploads/s. Only the reads and the averaging pay. With the other three steps serial, the large machine took 34,018, 33,290 and 41,183 against 30,827, 14,046 (a disturbed run) and 40,163, with 12% less CPU. They are serial again. |
| A tick skips mixes whose timers cannot have expired | A tick had taken 13 ms of Apply at 7,500 mixes. No measurable change of throughput on the small machine: 12,824, 13,586 and 12,447 without it, 11,567 to 13,208 with it. |
| A write buffer in front of Pebble | Small, 1 KB: 14,110, 13,992, 15,841 to 16,695, 15,493, 15,372 uploads/s, and a third fewer bytes written. It costs 130 MiB. |
| One batch of proposals per millisecond | None. Large, without it: 34,232, 6,159 (disturbed) and 40,744 against 30,827, 14,046 and 40,163, with at most 3% more CPU. The allocation profile had suggested a quarter. |
| Heap growth of 256 MiB or 40%, instead of 100% | No measurable change of throughput: 12,897, 14,057 and 12,260 without it. With the flush at 32 MiB instead of 64, it lowered the peak under 600 large uploads from 1,510 to 1,011 MiB. |
| Large proposals go to every peer ([delta-replication.md](delta-replication.md)) | 1.6 to 3 times on slow links |
| Frames of 64 KiB, deleting expired versions unread, parsing the key pair once | Not measured alone |

All together, on the small machine at 1 KB: 14,230, 12,547, 13,402 to 18,560, 21,126, 19,912 uploads/s.

## Wrong guesses

- The serial Apply was expected to dominate. The first quiet machine had no AVX-512, and there the codec did. The AVX2
  kernels replace compress and expand with a table and `VPERMD`, and are about as fast as the AVX-512 ones.
- The write buffer began as a B-tree, whose string comparisons missed the cache. It is now a map per key prefix. A scan
  walks its prefix's whole map, which made listing a mix's receipts take 2.8 ms, so receipts are now read by key.
- The buffer was expected to cost no memory, because it replaces memtables. It exists twice during a flush, and Pebble copies it.
- Short runs hid the write amplification. Over 20 s, a node wrote 2.1 bytes per uploaded byte; over 10 minutes, 3.3 to 3.6.

## Pebble's blob reference depth, while it held the deltas

Every flush spans all mixes, so the limit of 32 overlapping blob files makes compactions rewrite live values regularly.
Each row is one run at 390 KB with 1,500 mixes, on separate machines:

| Depth, garbage ratio | Bytes written per uploaded byte | Disk | `TestLoadDiskAndMemoryAreFlat`, limit 1.25 |
|---|---|---|---|
| 32, 0.5 | 3.3 to 3.6 | 7 to 9 GB, peak 12 | Growth of at most 1.07 |
| Unlimited, 0.5 | 2.1 | 10 to 11 GB, peak 14 | Failed, 1.27 |
| Unlimited, 0.4 | 1.7 over 275 s | 9 GB, not yet level | At most 1.22 |

The last row would halve the disk traffic that limits the 10-minute run. It left the disk's flatness too little
margin. [delta-storage.md](delta-storage.md) removed the cause instead.

Two runs of 10 minutes at 127 MB/s offered gave 124 MB/s, and then 84 with a later build on the same machines. Short alternating
runs of the two builds were within about 10% of each other, so load on the hosts is the likely cause, but that is not shown.

## Second round of changes

Three nodes and the clients have 5 vCPUs of Zen 5 each. Runs take 6 to 8 s, and consecutive ones differ by up to 15%.
etcd took 21,300 puts/s at 1 KB and 7,800 at 16 KB there. [connections.md](connections.md) has the changes to the clients' side.

| Change | Its own gain, in uploads/s |
|---|---|
| Deltas stay in the log ([delta-storage.md](delta-storage.md)) | 1 KB: 23,961 to 27,012. 16 KB: 4,943 to 7,259. |
| Generated Protobuf code, uploads that alias their entry, no fine-grained goroutines | 1 KB: 27,012 to 28,164, with 6% less CPU |
| A mix's spec is encoded once, and members are found by pointer | 1 KB: 26,957 and 30,198 to 28,318 and 30,516, bound by the clients |
| Records are encoded during the averaging, and events published during the commit | 1 KB: 28,599 and 29,966 to 32,527 and 34,233 |
| One allocation per mix and per studio | 1 KB: 39,326 and 37,468 to 39,906 and 42,356. Serial Apply: 19 to 16 µs per upload. |
| Heap growth of 768 MiB instead of 256 | 16 KB: 8,937 to 10,375. None at 1 KB. It now grows with the live mixes. |
| Sweeps of 125 mixes per tick instead of 500 per second | Not measured alone |

With 8 vCPUs each, the result is 52,600 uploads/s at 1 KB, 17,500 at 16 KB and 397 MB/s at 390 KB. The first three pairs had
medians of 1.99 and 2.04 times etcd, and three more, half an hour later, 1.84 and 1.87. So the target of 2 is missed by about 8%.
Against the CPU ceiling above that is 9%, 31% and 40%. At 1 KB the serial Apply is the limit, and it is bound by cache misses: no line of it
stands out. At 390 KB the three nodes write 1.6 GB/s to their one disk, which takes 0.7 GB/s of new and 1.3 to 2.1 of reused blocks.

### Wrong guesses

- The batch per millisecond was to be removed as useless. Without it, throughput fell by 11% at 1 KB and 12% at 16 KB.
  It had been hidden by other limits. Two milliseconds gained nothing (56,600 twice, against 58,100 and 60,600).
- Huge pages for the heap gave 0 to 3% at 1 KB and 10% at 16 KB. They were not adopted, because they need the heap's addresses.
- Heap growth by the scanned bytes took 600 large uploads to 1,001 MiB, and a long run to 1,350 MiB. The count of mixes separates the cases.
- The p99 at 16 KB was blamed on the shared disk, and was still 67 ms with the data in memory. The load generator's own
  collections set it: each takes 80 ms on all its cores. A second, light generator beside it sees 39 to 48 ms.
- A fixed 2 GiB of log for a peer that receives a snapshot is 16 s at 125 MB/s, less than a snapshot of 7,500 mixes takes.
  The log now grows to the store's size for a running peer. This was found by arithmetic, and has only a unit test.
- When a rejoining node began to catch up, uploads stalled for 1 to 2.5 s. The leader reads the backlog on its event loop, so
  the learner's entries were paced, with no effect. The cause was the deletion of the backlog's segments between appends. In the
  background, the worst second has 224 to 275 ms.

### Not tried

- Encoding a mix's record only at a flush would save about a third of the serial Apply. It needs a second mode that the
  deterministic test would not cover.
- A delta is still allocated 3 to 5 times on a node, once by the Raft library. Each is about 2% of the CPU at 16 KB.
- A rate limit for snapshots, and catching up from several peers.

## Feature level 2

Three alternating pairs on 32 vCPUs, with 1,000 studios. etcd 3.7 and NATS JetStream with 8 streams ran after each run of the new build.
The old `bench` has 12 rounds and the new one 17. All figures are per second.

| Size | 1dd2685 | bada87b | etcd | NATS | Ratio to the best peer | Target |
|---|---|---|---|---|---|---|
| 1 KB | 39,418, 46,715, 44,663 | 40,540, 40,202, 38,009 | 20,361, 20,602, 20,347 | 37,411, 38,579, 38,542 | 0.99 to 1.08 | 3 |
| 16 KB | 13,104, 16,323, 17,147 | 13,653, 13,499, 13,856 | 9,751, 9,132, 9,494 | 9,352, 8,482, 9,400 | 1.40 to 1.48 | 2.5 |
| 390 KB | 763, 794, 841 | 591, 584, 620 | 544, 600, 644 | 634, 635, 630 | 0.92 to 0.96 | 2 |

All three targets are missed, and the medians are 10%, 16% and 26% below those of 1dd2685. Error feedback is the main cause in the
profiles: every node decodes, encodes and stores a residual that is larger than the update. At 390 KB the update takes 34% of a node's
CPU, and writing Pebble's blob files 11%. In return an update has 40% fewer bytes on each member's downlink, which is the scarcer resource.

The held window updates and the packed records were removed, at the costs measured above. Records are now encoded on all cores, which had
been 6.5% of the CPU on the serial path, and a fold reads its versions by key. None of these was measured alone.

Sharding was not tried. The nodes and the load generator already use most of this machine, so only less CPU per upload would help: for
example one node that averages and replicates the update, with the others checking a sample.

## Third round of changes

On Zen 5, the update took 9%, 28% and 39% of a node's CPU at 1 KB, 16 KB and 390 KB, and system calls 17 to 19%. The rest of each
profile is flat. The machine was overloaded, so these gains are CPU times or medians of short operations. Every stored byte is unchanged.

| Change | Its own gain |
|---|---|
| Blocks with magnitudes up to 127 are coded as bytes, 64 per instruction. AVX-512 only, because AVX2 cannot compress bytes. | Update of 4 deltas, best and worst of 5 runs. 1 KB: 14.8 and 25.6 µs to 11.4 and 20.2. 16 KB: 209 and 377 µs to 156 and 270. 390 KB: 7.2 and 10.8 ms to 5.6 and 10.3. |
| The division prefetches the vector's next block | 390 KB: 5.6 and 10.3 ms to 4.8 and 7.7. None at the smaller sizes. Not measured with AVX2. |
| Apply loads the mixes of 16 commands at once, so that their cache misses overlap | `BenchmarkApplyUploads`, with the variants in alternating batches: 21.8, 23.0, 21.7 µs to 19.1, 20.9, 18.9 |
| A mix's spec is encoded once, as it was before feature level 2 | The same runs: 22.5, 20.3, 20.2 µs alone, and 17.5, 17.2, 17.2 with the previous row |
| Deltas are read into pooled buffers (4af977d; removed again) | Node CPU per upload changed by -4%, 0% and -4% at 16 KB, and by -10%, +13% and +11% at 390 KB. The profile had suggested -2%. |

All together at 1 KB, in three alternating pairs on 32 idle vCPUs: 36,392, 36,244, 35,992 uploads/s (0cc86b7) to 38,991, 41,367,
38,334 (fe03e12), and 464 to 466 µs of node CPU per upload to 415 to 444. One run of NATS with 8 streams took 29,330, so the ratio is
1.3 to 1.4; against its earlier 38,500 it is 1.0 to 1.1.

The larger sizes have no valid throughput figure, because the test suite ran at the same time. Those runs gave 9,239, 8,119, 9,519
to 9,618, 7,769, 11,595 uploads/s at 16 KB, and 556, 512 to 362, 224 at 390 KB. In three pairs that ran simultaneously on the
overloaded machine, with 300 studios, the node CPU per upload fell by 5%, 8% and 5% at 16 KB, and by 14%, 18% and 9% at 390 KB.

The norm and the state hash were suspected wrongly. The norm is a by-product of validation, and the time under the state hash
is the averaging of the pending versions that a tick has to finish.

Not tried: keeping residuals in memory, which saves their reads (4% at 16 KB) but not their writes, and a fused kernel for
division, remainder and norms, estimated at 2%. Neither comes near the targets, which need a third to a half of today's cost.

## Fourth round of changes

The targets are 3, 2.5 and 2 times the best peer: about 100,000, 24,000 and 1,270 uploads/s. All three are still missed.

### Limits

These are timers in the stages, on 32 vCPUs without AVX-512. Three `dd` writers with a sync per 4 MiB together get 1.9 GB/s of new
blocks from its disk, and 2.8 GB/s of reused ones.

| Size | What the target needs | Measured |
|---|---|---|
| 1 KB | 10 µs of Apply per upload, and 320 µs of CPU in all | Apply is busy 92 to 96% of the time at 50,000/s: 50% in commands, 19% in versions, 16% in the commit and events. All processes take 450 µs. |
| 16 KB | 2.1 GB/s of disk | The log writer is busy 90% of the time at 1.4 to 1.6 GB/s. |
| 390 KB | 2.7 GB/s of disk | The log writer is busy 95% of the time at 1.5 GB/s. |

A node writes 1.8 bytes per uploaded byte, of which an estimated 0.3 are the update and 0.4 the residual.

### Changes

Unless a row says 32 vCPUs, nodes and clients shared 8 vCPUs of Zen 5 with 80 to 3,000 mixes. Equal runs differ by up to 15%.

| Change | Its own gain |
|---|---|
| Live records are encoded once per flush, and a tick sorts mix numbers instead of mixes | 1 KB: +19 and +10%. Within the noise at the other sizes. |
| Huge pages for a heap above 192 MiB | +11 and +12% at 1 KB, +11 and +26% at 16 KB, +15 and +11% at 390 KB, with -8 to +5% of resident memory. On the 32 vCPUs it is within the noise: +7, +2 and (disturbed) -41% at 1 KB, and +8, -6, -3% at 16 KB. |
| Peers read and write 128 KiB of TLS records per system call, batches of 32 MiB, parallel decoding | 390 KB: +15 and +13%. 16 KB: +9 and -2%. 1 KB: -5 and -12%. |
| Cheaper arithmetic ([delta-format.md](delta-format.md)) | 19 to 36% of an update's time |
| The same, with a parallel commit and events, a sorted flush, buffered files and blobs from 900 bytes | Within the noise. At 1 KB a node writes 2.1 bytes per byte instead of 2.5. |
| Residuals above 4 KiB join the next log write instead of entering Pebble, and inputs use pooled buffers | Node CPU in simultaneous pairs: -10 and -8% at 16 KB, -14 and -16% at 390 KB |
| A download is hashed once instead of twice, and the heap grows more with the connections | 390 KB: clients' CPU -27 and -30%, nodes' -6 and -5%. A node takes 100 to 160 MiB more. |
| The disk starts on each 512 KiB of a log write | 32 vCPUs, single runs: +14% at 16 KB, +15 and +6% at 390 KB |
| A large update uses several cores, and updates begin while later commands are applied | 32 vCPUs, on different machines: Apply is busy 65% of the time instead of 90% at 390 KB. No gain in throughput was shown, because the log is the limit. |
| A second transport ([connections.md](connections.md)) | Removed |
| Segments of 64 MiB | Not adopted: +12, +3 and -4% at 390 KB on 32 vCPUs |
| Pinning 4 times the live bytes instead of 2.5 | Not adopted: -3% at 16 KB, +7 and +4% at 390 KB |

The sweep of ended mixes took 500 a second, fewer than end at these rates. At level 2 it takes 3,000.

### Result

Uploads or puts per second on 32 vCPUs, with 1,000 studios and 16 averaged rounds; 1dd2685 has 11. The first three rows alternate
1dd2685 with faa0ac4 on a busy host, whose vCPUs waited 4 to 33% of the time. The last two are e92a833 on a quiet one.

| Size | 1dd2685 | Now | Best of etcd 3.7 and NATS | Ratio |
|---|---|---|---|---|
| 1 KB | 22,113, 26,084, 28,358 | 41,642, 52,107, 55,844 | 21,259, 29,120, 32,814 | 1.96, 1.79, 1.70 |
| 16 KB | 9,955, 10,659, 11,893 | 9,477, 9,809, 11,761 | 6,435, 6,724, 9,692 | 1.47, 1.46, 1.21 |
| 390 KB | 335, 585, 613 | 402, 606, 594 | 604, 569, 564 | 0.67, 1.07, 1.05 |
| 16 KB | | 17,798, 16,315, 17,006 | 10,156, 9,572, 9,322 | 1.75, 1.70, 1.82 |
| 390 KB | | 800, 838, 753 | 689, 632, 625 | 1.16, 1.33, 1.20 |

At 70% of the busy host's rates, the p99 was 157, 890 and 110 ms at 1 KB, and 405, 58 and 33 ms at 16 KB.

### Wrong guesses

- CPU per upload was taken for the limit, because it is on 8 vCPUs. On 32, a quarter of them stay idle. The timers showed that only
  after most of the work.
- A fresh virtual machine spends a fifth of its time on the first touch of memory, so its first run is up to 45% slower.
- Averaging on one node was not built. It saves two thirds of 18% of the nodes' CPU at 16 KB, but sending the update and the residual
  would cost an estimated 4%, and the nodes would no longer check each other.
- Applying the uploads of different mixes in parallel was not built, because a mix's roles depend on its members' other mixes.
