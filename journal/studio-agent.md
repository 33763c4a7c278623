# The studio agent: reconciliation, storage and the first scheduling policy

## Problem

An agent follows dozens of mixes over a session that merges events, drops and reconnects. Its disk may be wiped, rolled back or cloned.
An agent that reacts to transitions needs a recovery path for each of these.

## Decisions

Only the last row of this table was compared with its alternative by measurement. The others were reasoned.

| Choice | Alternative | Why |
|---|---|---|
| Each status maps to one work key, and work continues while the key is unchanged | One task per round number | The key of a delta is (phase, base version), or (phase, row count) in the per-member phase. So a refused round reuses the payload, and a slow member's row is not aborted each time a round closes without it. |
| One Pebble database, with one fsync just before each upload | A file per delta and per generator | The log is ordered, so that fsync also covers the high-water mark and the ledger entry, and concurrent mixes share it. Generators have since moved to files: see [agent-store.md](agent-store.md). |
| Received versions are stored and replayed | Download them again after a restart | With 390 KB updates, 70 mixes would download about 300 MB. |
| The agent builds its own model and checks the genesis hash | Fetch the manifest from the coordinator | The coordinator cannot choose which tensors leave. The price: initial weights must be bit-identical on every architecture. |
| The consent is sent only while a marker file says that it changed | Send it on every connection | An agent restored from an old backup would otherwise undo a withdrawal. |
| The session opens after loading and pretraining | Open it at once | Other studios proceed without an offline member, but wait a deadline for one that is online and not ready. Replaced: the session now opens at once, and the agent pauses the mixes that it cannot train yet. |
| Missing generators are trained again in the background | On the first `draw` | The coordinator deletes an ended mix's weights after 7 days. |
| Seeds are random | Derive them from the mix and the round | A retry needs another seed anyway, and nobody outside can predict the minibatches. Runs are not bit-reproducible. |
| `draw` decodes, draws and encodes in three passes | Chunks of up to 32 photos from file to file | See below. |

Two races needed explicit handling:

- The event that shows a delta as delivered can overtake the acknowledgement. Cancelling the upload on that event would lose the
  acknowledgement from the history, so a delivered upload gets 2 more seconds.
- A granted skip and its revocation can be merged into one event that equals the original request. The agent therefore waits 1 second
  after a grant, and trains if no event has cancelled the work by then.

A third race was a bug that the wipe tests found under the race detector on a loaded host. The recovery loop was woken before the ended mix's
record was written, scanned the store, found nothing and slept, so the lost generator was not trained again until the next reconnection.

## Scheduling policy

[scheduling.md](scheduling.md) replaced this first policy, which was chosen without a comparison: rounds before generators, oldest mix
first, and a skip request when the backlog exceeds 250 ms and twice the new job's duration. The backlog counts only queued work. It ignores the
generators that a studio's live mixes will need, and a generator task cannot be preempted.

One run each, on a host whose load average was 30 to 140 from other work:

| Run | Result |
|---|---|
| `small.json` | p99 12.2 s, lower bound 7.3 s |
| `small.json --synthetic-delta-bytes 390000` | p99 231 s, lower bound 204 s. Accepted deltas were 97.4 to 99.0% of each uplink, with a leader kill. No round was refused. |
| `peak-faults.json` on 6 cores | p99 116 s, lower bound 95 s (the host). 300 of 300 complete. |

In the last run the two studios with 12 and 14 generators spent 68 and 78% of their training time on them.

## Skipping rounds

All runs below used one machine whose load average from other work was 27 to 117. They compare variants and are no performance figures.

With one skip request per round, each round waited for the busiest studio to receive the previous version and answer. One request can now
cover several rounds, during which the coordinator also defers that studio's versions. The load is `peak.json` with 1 Mbit/s in both
directions and the synthetic model changed to 100 rounds of 3.4 KB. Each variant ran once, all three at the same time.

| A request covers | p50 | p99 | Accepted uploads |
|---|---|---|---|
| One round | 130 s | 253 s | 83,846 |
| **The backlog, at 200 ms a round** | 95 s | 167 s | 83,453 |
| All remaining rounds | 90 s | 150 s | 83,423 |

The last is the fastest, but a backlog of a quarter of a second would then take a studio out of a whole mix's trunk. The simulator's
downlink bound of 292 s assumes that every member downloads every version, so it is no bound once versions are deferred.

With 12 rounds of 386 KB, the same links and only the first 40 mixes, one run had a p99 of 811 s against a downlink bound of 776 s. Accepted
deltas were 98.9% of all uplink bytes. A run of all 300 mixes was stopped after 680 s, when 57 had ended.

A wrong guess: the built-in model takes skipped steps in its head task, so a skip seemed only to postpone work. A first pair of runs agreed,
with a p99 of 19.0 s with skips and 9.4 s without. Three alternating pairs on `peak.json` at 16 pixels did not:

| Variant | p99 | Compute bound of the busiest studio | Median blend error |
|---|---|---|---|
| Skips of one round | 13.4, 6.6, 7.1 s | 13.9, 10.5, 10.7 s | 0.351 to 0.356 |
| No skips | 12.4, 10.0, 12.7 s | 12.6, 12.5, 13.1 s | 0.351 to 0.353 |

So skips stay. A step on a frozen trunk is cheaper than a step of a round, which may be the cause. On this model, skips of several rounds
(16.1, 14.9, 8.6 s) could not be told from skips of one (15.9, 10.8, 13.0 s).

## Previews

A partner sends one preview head after a quarter of the rounds, if the rest will take more than 15 s at the pace so far. At a peak that
estimate is too high, because a mix waits first and then runs quickly: in the 19.0 s run above, the partners sent 223 previews, and the
requesters trained on them at the priority of real generators. A preview generator now uses only idle slots. That change was not timed by itself.

## Keys and clones

A partner pins a requester's key when it first seals a head. A changed key pauses the mix until the owner approves it, which reuses the approval
command and page. Accepting the key silently would let a coordinator substitute its own. A mix without a key counts as a changed key.

A restarted agent replaces its predecessor at once, and any other waits until the studio is offline. The list of predecessors is bound to the
home's path. It first included the host name, but that changes on laptops and in containers, and each such restart would raise a false alert.

## Drawing

Each `Generator.Draw` call allocates a whole network, and that was 69% of the bytes that drawing allocated. The first version called it once per 32 photos or
fewer. The second decodes in parallel, draws 256 at a time, and encodes in parallel. `sketchmix draw` on 10,000 16x16 photos, to a memory file system, alternately:

| Version | Agent CPU time | Wall time |
|---|---|---|
| Chunks of up to 32 | 4.62, 4.72, 4.34 s | 0.89, 0.75, 1.03 s |
| Three passes | 3.13, 2.79, 2.79 s | 0.63, 1.02, 0.74 s |

The wall times are within the noise of the loaded host. On one thread `BenchmarkDrawSketches` did not change (117 to 140 µs per photo against 122 to 134),
so the guess that the allocation dominates a photo's cost was wrong.
