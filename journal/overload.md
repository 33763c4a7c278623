# Reconnection storms and call floods

`scripts/measure-coordinator.py` repeats the measurements. Unless stated, they are single runs on 32 vCPUs of an AMD EPYC, of which each of three
nodes had two.

## Handshakes

After a restart of all nodes, unlimited concurrent handshakes starved Raft. Clients abandoned each after a short time, dialed all nodes, and
tried again within 2 s, so the work was wasted. With 3,000 studios and one core for all nodes, no upload was acknowledged until the nodes got
more cores. With 10,000 studios:

| Limit of 100 handshakes per core and second | Longest backoff | All connected | Elections | Meanwhile |
|---|---|---|---|---|
| No | 2 s | Not recorded; the connections settled after 40 to 50 s | 2 | Not recorded |
| No | 8 s | 40 s | 2 | No session and no acknowledgement for 30 s |
| Yes | 2 s | Not recorded; all had a connection after 30 s, on a contended host | 2 | Not recorded |
| **Yes** | **8 s after a refusal** | 31 s | 1 | Acknowledgements from 5 to 10 s, with a median of 24 ms from 15 s |

A timeout ended two runs while the load generator removed its studios, before its report. The limit is what keeps the nodes serving. The backoff
alone only delays the same collapse. The floor is 17 s at that rate. The alternatives were reasoned and not built:

- A semaphore around the handshake would be held for a round trip, so distant or stalled clients would set the rate.
- A long queue serves hellos whose clients have already left. The queue therefore ends before the client's hedge delay.
- Closing the socket at once is cheaper than the alert, but a TCP proxy in front of a dead node does the same, and that must not raise the backoff.

An earlier attempt at 10,000 had no result. It used one load generator, with 20,000 descriptors for up to three dials per studio, and
[enrollment was quadratic](size-and-age.md).

## Spreading the sessions

After the leader's crash, 3,246 sessions ended, and all were back within 10 s. The nodes then held 0, 4,857 and 5,143,
and without a change would forever. Each node now announces its count with its state hash, and asks idle sessions to move. Ten seconds after the
node's return the moves began, at 100 a second, and ended 35 s later with 3,002, 3,499 and 3,499. The uploads' median stayed at 4 to 14 ms.

- Closing sessions would work for older clients too, but they would choose at random, might find no other node, and would lose an upload.
- A maximum age of connections costs every studio a reconnection per period, also in a balanced cluster.

The client refuses while any call is pending, because the node cannot see one that waits in the uplink.

## Floods

One of 1,000 studios repeats a request on 32 connections per node and ignores every retry hint, while the others upload 500 deltas a second.

| Request | Others' median before and during it, ms: with limits only for small commands and reads (load average about 150) | With the present limits, on the same host | On a quiet host | Its p99 |
|---|---|---|---|---|
| The whole catalogue | 4.7, 41 | 4.1, 5.4 | 2.6, 2.6 | 8, 54 |
| A profile of 60 KB | 3.9, 90 | 4.5, 5.1 | 2.6, 2.4 | 12, 65 |
| A repeated upload of 8 KB | 3.6, 145 | 3.9, 4.3 | 2.6, 2.6 | 13, 69 |
| An offer for a closed round | 5.0, 13 | 4.3, 6.0 | 2.8, 3.4 | 19, 29 |
| A session that names 16,384 mixes | 4.4, 847 | 5.1, 13.5 | 3.0, 3.4 | 25, 48 |

Each row has its own cause, and the yielding below changed along with the first and the last. The five seconds include the flood's handshakes and its
burst allowance, which [explain the p99](#the-first-second-of-a-flood).

- **Reads** were already charged by their time. The response's size had been a wrong guess: a studio with which few others share gets a small response
  after a scan of all. But the nodes spent their cores on 73,000 immediate refusals. A refusal now takes 250 ms, which leaves 1,000.
- **Commands** were counted, whatever their size. They wait instead of failing, because an immediate refusal broke a plain script that creates 3,000 mixes.
- **Uploads** cannot have a fixed rate, which would cap a fast studio. Only those that add no delta are charged, since the rounds limit the rest.
  About 1% of a saturated cluster's uploads are late, and up to 8% after a node's failure, so accepted deltas earn a credit for them.
- **Sessions** have their own limit, because a refused session ends the connection on which a withdrawal would travel.

## The first second of a flood

The p99 by second showed that only the flood's first second is slow. In the other four it is 5 to 20 ms, as before the flood, with a few
seconds of up to 50. The cells are the p99 of that first second in ms, one per run, on three EPYC hosts.

| Burst of handshakes | Burst of requests | Reads | Repeated uploads | Commands |
|---|---|---|---|---|
| 100 | 4 s | 53, 75 | 139 | 117 |
| 100 | 1 s | 114 | 133 | 55 |
| 4 | 4 s, on the slowest host | 36, 57, 61 | 87, 96, 92 | 91, 110, 177 |
| 4 | 1 s | 37 | 26 | 71 |
| 4 | 0.3 s | 75 | 40 | 43 |

I had suspected the cost of the catalogue's responses, but a profile gave the whole call 14% of the node's time. Handshakes now have a burst of 4, and
writes of 1 s. Reads keep 4 s: a smaller burst gained nothing, and they are also charged for a pause of the process. The price is that a node with two cores
admits 44 simultaneous connections instead of 140, and the others dial again after 50 to 150 ms. Over the five seconds, p99 still rises 3.2 to 4.5 times for reads, and
in one run each 1.8 times for uploads and 3.9 for commands. Slower handshakes would lower that, but would lengthen the storm.

## Reads and Apply

A copy-on-write state would free reads altogether, but `Apply` mutates about 25 objects per mix in place, and is the throughput's limit. Instead a listing
releases the lock after 100 µs. Under saturation each reacquisition waits for a whole batch, so a slice may last an eighth of that wait. A roster must
be of one state: it is read again without yielding if any command but mix traffic came between. A model is read outside the lock.

## Full disks

Filling a node's or an agent's tmpfs at random points, under load and before starts, gave about 220 exits of nodes and 260 of agents. No acknowledged delta or
generator was lost. One exit was a panic: Pebble's blob writer calls `Abort` after a failed `Finish`. It needs a disk that fills in the last buffer of a blob
file, which the first sweep missed because its starts all failed earlier, at the log. Exiting from the file system's wrapper would skip the cleanup of
`cluster restore`, so the wrapper reports the error and stalls.

## Open

- A studio can create and cancel mixes to upload accepted deltas at its link's rate. Only the bytes in progress limit that.
- Handshakes precede authentication, so beside one address's flood, others get only a [small reserve](bugs/dials-exclude-other-studios.md).
- One version, one checkpoint, and a session's snapshot of its live mixes are each still read under the lock.
