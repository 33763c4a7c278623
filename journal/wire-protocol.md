# Wire protocol between studios and nodes

## Problem

A studio has one 1 Mbps uplink with up to 200 ms of round trip. Four targets pull on the protocol:

- Uploads resume within 1 s plus 4 round trips after a kill (1.8 s here), and within 3 s plus 4 after a pause (3.8 s).
- At most 16 KB of uplink per studio per mix, of which the deltas are about 5.3 KB.
- With 390,000-byte deltas, 95% of the uplink's bytes are accepted deltas, and one round stays under 400,000 bytes even
  if 15 workstations send it at once.
- 15,000 connections and 50,000 small uploads per second, without a slow client or a flood delaying Apply.

All figures are from `internal/coordinator/server/benchmark_test.go` with `GOMAXPROCS=6`, on a 32-vCPU AMD EPYC (Zen 5)
whose load average was 35 to 115 from other work. Byte counts and shaped times are insensitive to that; CPU figures are
upper bounds. Options marked "reasoned" were not built.

## Small uploads: one stream

Small deltas, skips, heartbeats and events share one bidirectional stream. Its floor per message is 36 bytes: 22 of TLS
record, 9 of HTTP/2 frame and 5 of Connect envelope.

| Variant, 3 alternating runs | Bytes per upload beyond the payload |
|---|---|
| Connect as it is | 91.3, 91.5, 91.3 |
| Prefix and message joined (`rpc.NewEnvelopeReader`) | 60.5, 60.3, 60.3 |

Connect writes the envelope's prefix and the message separately to a pipe, so each became its own frame, record and
system call. A mix of 12 rounds now costs 0.7 KB of framing. Heartbeats add at most 36 bytes per second per studio, and a
connection 3.3 KB, of which much is the post-quantum key share and the certificate chain.

The same reader fixes a second surprise: on a message above its size limit, Connect reads the whole announced size, up
to 4 GiB, before it reports the error. The reader refuses at the prefix.

## Large uploads: offer, claim, body

The replicated claim lets one of a studio's connections send the body while the others wait at their nodes. With 40
studios of 15 workstations, and 3 different payloads per studio, the busiest studio sent 392,641 to 393,347 bytes in 4 runs
(`-run Workstations -full-scale`).

The first idea was to send the next offer when the previous body's last chunk is written. That gains nothing by
construction: the offer is behind that body in the same TCP stream, so the link still idles for a round trip. The offer has
to enter the stream earlier, so it now goes out when the previous body starts. The node in turn must not time out a
body that waits behind another one, so that timer follows the connection's progress.

| Share of link capacity, 3 alternating runs | 390,000 bytes | 40,000 bytes |
|---|---|---|
| One offer at a time | 93.7, 93.8, 93.3% | 55.6, 52.9, 52.8% |
| Next offer pipelined | 97.4, 97.4, 97.4% | 78.2, 76.0, 84.1% |

The runs have 8 deltas and include the first offer and the last acknowledgement, 0.4 s in all. Pipelining lowers the accepted
share of bytes from 99.25% to 99.08% at 390,000 bytes. The 40,000-byte case still has headroom; a third offer in
flight was not tried.

Memory is reserved only after the claim is granted, so waiting offers and duplicates hold none. With 600 distinct bodies
at once, one process with 3 nodes and 600 clients peaked at 1,869 to 1,963 MiB. A heap profile during the burst had 879 MB
live, of which 203 MB were bodies; most of the rest was the log's transport, encoded commands and Pebble. The case with
duplicates peaked at 694 to 772 MiB. A node in its own process has not been measured here.

## Detecting a useless node

| Option | Verdict |
|---|---|
| HTTP/2 pings from the client | Reasoned, rejected: a ping queues behind a body on the uplink, and a node whose session is stuck still answers it. |
| The node ends sessions when it has no leader | Reasoned, rejected: it misses a stalled disk and a partition in one direction. |
| Heartbeats from the node, which stops serving when none of its own proposals was applied for 2.4 s | Chosen. Presence reports are such proposals, twice a second, so the test costs nothing. |

2.4 s is the presence interval (0.5 s) plus an election after a silent leader (about 1.3 s) plus slack. A steady high commit
latency does not trigger it, because reports are pipelined.

| Fault, 5 runs each, 200 ms round trip | Leader | Follower | Target |
|---|---|---|---|
| Crash | 0.75 s | 0.75 s | 1.8 s |
| Silence | 2.44 to 2.57 s | 2.21 to 2.52 s | 3.8 s |
| Cut off from its peers only | 2.95 to 3.16 s | 2.96 to 3.15 s | 3.8 s |

After a crash the floor is 3.5 round trips (0.70 s): the reset, CONNECT, TLS, and the upload with its reply.

Dialing all other nodes at once was rejected by reasoning: it doubles the handshakes of a mass reconnection, and sends
every client to the nearest node. The client hedges instead.

## Events

- Sessions read a directory of immutable mix definitions and their own outbox, not the state machine. Otherwise an Apply
  batch that averages large deltas for 1.5 s would block the heartbeats, and every client would fail over under load.
- Apply publishes events before the replica runs the proposals' callbacks, so an event could overtake its reply. The
  outbox holds a mix's event while the session has an unanswered request for it. Without that rule,
  `TestReplyIsNoLaterThanItsEvent` fails at once.
- The client downloads missing versions itself. With a separate download call for the application, a download and an
  event could deliver the same mix out of order.

## Cost

`BenchmarkSmallUploads` (3 nodes, 40 subscribed clients and the delta generator on the same 6 cores) ran 9,400, 12,700 and
13,000 uploads per second. In a profile of 400,000 uploads (165 CPU-seconds), the session readers took 6.4 s, the writers
3.0 s, publishing in Apply 4.2 s, and the HTTP/2 server's goroutines about 12 s: about 65 µs per upload over the three nodes.
Apply without publishing took 37 s, and is serial on each node, so it is the limit.

`GetVersions` took another 3.6 s. A burst above the outbox's 256 KiB leaves a gap, after which the client discards
inline versions until its download has caught up. Keeping them would save those calls; it was not tried.

An idle connection costs 200 KB and 9 goroutines at both ends together. The heap profile has no dominant entry on the node.

## Wrong guesses

- A reload of the state was treated like a change of keys. A node that discards a corrupt disk loads an empty state, so a
  racing call could be told that its key is revoked, which a client treats as permanent. A reload now answers `unavailable`.
- Any refusal with a retry hint was to be retried inside the client. A full mix queue has a hint of 60 s, which would have
  hung `CreateMix` without a message. The client follows hints of up to 5 s.
- The test that loses each message in turn took 44 s, because losses less than 2 s apart grow the backoff. The backoff is
  right for a flapping node, so the test now starts a new client for each loss, which also covers the handshake.

## Do the tests fail?

Each change below was seeded by itself.

| Seeded change | Caught by |
|---|---|
| No linearizable read before an unknown mix (small upload), an unknown mix (offer), or an unknown key | `TestPromise3StaleNodeNeitherRefusesNorServesOldState`, all three |
| The requester's rows are reused for the other members | `TestPromise5RowsReachOnlyTheirOwnerAndTheRequester` |
| Unknown fields are kept | `TestPromise5UnknownFieldsNeverEnterTheLog` |
| The node's own budget check is loosened | Not caught: the state machine refuses the same deltas, also before a body is read |

## Bad links

| Problem | Choice | Alternative |
|---|---|---|
| Versions arrived twice: an event's versions were dropped while a download filled an earlier gap | The client keeps them, and a download names its last version | |
| An upload restarted from byte 0 | The node keeps the part in memory, and the client returns to that node if only the socket failed | Replicating parts would put every body in the log twice |
| A download restarted from byte 0 | Chunks, but only after a failed attempt | Always chunking costs a write per 8 KiB |
| A reconnection sent every spec and status in one message | The `Hello` carries a checksum of each held status: 5.1 KB up and 2.7 KB down for 301 mixes, with TLS. Messages start at 1 KiB. | A replicated change counter needs less uplink, but cannot tell which specs and versions the client holds |

The first resumable upload sent up to 8 times the body in its test. The guess was that the client changed nodes. It did not: the node
discarded the chunks in its receive buffer when the call was cancelled. The first fix missed a cancellation during a claim's renewal.
