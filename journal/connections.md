# Client connections: lag, heartbeats and cost per message

All runs have three nodes and the load generator on the same 4 vCPUs of Zen 5, with the data in memory. The host's speed
varied by 25% between consecutive runs, which hid every gain below. So two builds ran **at the same time** on those cores,
and CPU per upload is compared. Two copies of one build then agreed within 1%. Repeated pairs differed by up to 16 points.

## A lagging node kept its clients

A node served for as long as any proposal of its own was applied every 2.4 s, however old. Uploads waited up to 130 s.

| Option | Outcome |
|---|---|
| A limit on the node's own latency | Not built: an overloaded cluster would disconnect everyone at once |
| The time by which the node trails its peers' commit index | Not built: it misses a node whose outbound link is slow |
| Pings carry the age of the oldest own proposal, and a node compares its age with its peers' | Chosen. It covers the disk, Apply and both directions of the link. |

Half of the healthy nodes must be faster, because one idle node would otherwise attract all clients, become slow, and send
them back. Beyond 10 s one faster peer suffices. Clients never return by themselves, so no hold-down time is needed. With
1.8 s added to each Apply of a follower, its test takes 4.3 s in all.

The test of the opposite case failed at first, and the old rule was the cause: when all nodes slow down together, the
first gap between two own proposals exceeds 2.4 s, and all disconnected their clients. A node now keeps serving while it
has a leader, applies entries, and has no faster peer. The 130 s case itself was not repeated on separate machines.

## Idle connections

With 15 connections per studio, heartbeats made an upload cost 62% more at 1,000 studios than at 40. On these 4 cores the
old build could not even open its 15,000 connections. Now a node answers arriving bytes on an unsubscribed session, and its
client probes only while a call is pending ([protocol.md](../docs/protocol.md#session)).

- Liveness then depends on the uplink: a request in a congested queue looks like a paused node. So the client dials
  while it keeps the old connection. The handshake waits in the same queue, and the old connection answers first.
- Calls with timeouts below the silence timeout would never detect a dead node. An abandoned call stays pending for 2.8 s.

`--mixes 300 --workstations 15 --delta-bytes 16000 --rate 1000`, in alternating runs of 31 s:

| Build | Node CPU per upload, 40 studios | 1,000 studios | Growth |
|---|---|---|---|
| Silent idle connections | 2,291 µs | 2,825, 2,758, 2,818 µs | 20 to 23% |
| The heap also grows with the goroutine stacks | 2,221, 2,307, 2,191 µs | 2,593, 2,601, 2,478 µs | 17, 13, 13% |

An idle connection still holds about 80 KB of live heap and 4 goroutines, and a collection marked all of them every 2 s.
The second change raises a node's resident memory from 1.0 to 1.7 GiB. The p99 at 1,000 studios was 44 to 282 ms against
13 to 18, probably from those collections on so few cores.

A first measurement with 7.5 mixes per studio showed only +2%. It was wrong: 7,500 new mixes at 1,000 uploads/s close few
rounds in a short run, so the nodes averaged less. Both sides therefore have 300 mixes.

Subscribed sessions keep their 3.5 heartbeats a second, which are part of the remaining growth. Fewer would slow down failover.

## Cost per message

Change of CPU per upload at saturation, three pairs each. 1 KB: `--studios 500 --mixes 1000 --inflight 250`. 16 KB:
`--studios 250 --mixes 500 --inflight 100`.

| Change | Nodes, 1 KB | Client, 1 KB | Nodes, 16 KB | Client, 16 KB |
|---|---|---|---|---|
| Streams encode straight into frames, with generated code and pooled buffers | +6, -8, -3% | -1, -11, -8% | -6, -3, -7% | -14, -12, -14% |
| One system call per frame, and window updates wait for the next frame | -5, -5, -4% | -5, -5, -6% | -2, -2, 0% | -12, -2, -4% |
| Events wait up to 25 ms for a pending reply | +2, 0, +1% | +2, -1, +2% | -1, +2, -4% | -3, +2, -2% |
| Synthetic deltas are encoded blocks with new signs, in reused buffers | | +1, -8, -3% | | -10, -13, -13% |
| All four; 1 KB with `--studios 1000 --mixes 7500 --inflight 2000` | -14, -17, -20% | -22, -29, -33% | -10, -8, -7% | -31, -29, -27% |

At 390 KB all four gave -4, -1 and -10% on the nodes, and -5, -7 and -15% on the client. At 16 KB, write calls per upload
fell from 10.7 to 6.6 on the nodes, and from 2.2 to 1.4 on the client. The aim was half of the CPU on both ends, and it is missed.

The wait of events was removed again (80bc807 holds it, and the totals above include it). With 150 studios and 2 uploads in
progress per studio it saved 5 to 11% of the nodes' writes, but changed their CPU by only +1, 0 and -5%, and it can delay a round.
Later, noisier pairs with `--studios 1000 --mixes 7500 --inflight 2000` gave -13, +3 and 0% on the nodes, and -18, -6 and -3%
on the client. So it may be worth a few percent there.

Slow links are unchanged. `peak.json --synthetic-delta-bytes 400` had a p99 of 2.91, 2.94 and 3.01 s before, and 2.93, 3.10
and 2.97 s after, with 6.71 and 6.72 MB on the uplinks. `BenchmarkShapedUplink` reached 80.8 and 80.1% of the capacity at
40 KB (30 runs, standard error 0.9), and 97.5 and 97.7% at 390 KB. Its first single run, 76 against 67%, was noise.
`BenchmarkFailover` stayed at 0.75, 2.2 to 2.6, and 2.8 to 3.2 s.

### The floor is HTTP/2

A test program exchanged one request and a response of 1.8 times its size on each of 1,000 TLS connections. CPU per
exchange, both ends together, three simultaneous runs:

| Transport | 1 KB | 16 KB |
|---|---|---|
| net/http, with the changes above | 108 to 130 µs | 184 to 205 µs |
| grpc-go 1.86, without Protobuf | 90 to 120 µs | 156 to 169 µs |
| Envelopes directly on TLS | 51 to 62 µs | 86 to 97 µs |

An upload costs about 350 µs at 1 KB and 1,200 µs at 16 KB over all processes. grpc-go would save 3 to 6% of that, and needs
a second server for JSON and for the audit of promise 5. Plain TLS would save about a fifth at 1 KB and a tenth at 16 KB, as
a second protocol. Neither was adopted.

### Wrong guesses and open points

- Holding a small upload while another is unanswered cut the client's writes from 1.05 to 0.72 per upload and saved no CPU
  (285 and 284 against 291 and 284 µs on the nodes), with 5% less throughput. It was never committed.
- Versions of 16 KB deltas were thought to miss the inline limit. They have 28 KB, and the limit is 64 KiB.
- The profiles are flat, and simple functions such as an uncontended lock rank high, which suggests cache and TLB misses.
  Huge pages for the heap (`madvise` on a reserved 2 GiB) gave -9 and -4% on the nodes, and -28 and -6% on the client, at 1 KB.
  Not adopted: it needs address space reserved in advance, and hosts with transparent huge pages set to `always` have it.
- Not tried: `GetVersions` without the Connect library, and a body received directly into its command. Each is one copy of 390 KB.

## A leaner multiplexer, built and removed

Commit e854536 carries the same Connect calls, with the same windows, in frames of its own. A handler writes its own frames, and
credit joins other frames. On 8 vCPUs of Zen 5:

| Size | Uploads/s, three alternating pairs | CPU per upload of nodes and clients, three simultaneous pairs | Node writes per upload |
|---|---|---|---|
| 1 KB | -6, +3, +15% | -11, -9, -19% | 1.9 to 1.5 |
| 16 KB | +19, +19, +3% | -20, -13, -14% | 5.0 to 3.0 |
| 390 KB | +6, +9, -8% | -3, -5, -6% | 69 to 49 |

That does not pay for a second transport of 800 lines. The system calls and their cache misses remain, and on 32 vCPUs Apply and
the log limit the rate. A session on its own HTTP/1.1 connection was not built: it doubles the handshakes on a bad link.

Downloads without the Connect library exposed a race. After a read of under 4 KiB, net/http can send the window update from its read
loop, which a congested uplink then blocks. The test of that case hung in 8 of 12 runs under load, and in none with reads of 4 KiB.
