# Review against the libraries, and of the state machine and the agent

The problem: the replica, the APIs and the agent rest on assumptions about etcd raft 3.7.0, Pebble 2.1.7, Connect 1.21.1 and
Go 1.26's HTTP/2. We read the code against their doc comments and sources, and then read the state machine and the agent for
wrong answers and hangs. Each fault below had a failing test before its fix, except the rows marked "by reading".

## Mismatches

| Library | Assumption | Fact | Fix |
|---|---|---|---|
| Pebble | The agent's store detects a damaged log. | In the default format, a bad byte in the newest log file ends the replay without an error, and the later synced writes are gone. | `FormatWALSyncChunks`. That alone did not pass the test: Pebble creates the first log file before it raises the format, so a new store also flushes once. Damage in the last 32 KiB block still looks like an interrupted write. |
| Pebble | A failed write returns an error. | It panics with the commit mutex held, and net/http recovers a handler's panic. | The process logs the cause and exits, with its own message for a full disk. |
| Pebble | A corrupt table is a read error. | The default listener calls `Fatalf`. | A listener that logs; the read returns the error. |
| Connect | `CloseRequest` may abort a `Send`. | The two must not be concurrent. It also ends the request regularly: 3 of 20 cancelled uploads were counted as malformed deltas. | The transport adapter closes the request body. |
| Connect | Only `unavailable` needs a retry. | The node's read deadline for a unary body arrives as `deadline_exceeded`, which the client returned. | It is retried. |
| net/http | The server's timeouts cover request bodies. | Not without `ReadTimeout`. Any self-signed certificate could hold identity streams open. | A read deadline of 10 s. |

The first design for a failed write was to recover the panic and return a sticky error. The test showed that it cannot work: a
failure during the rotation of the log ends in "unlock of unlocked mutex", which is not recoverable.

## Assumptions that held

| Library | Checked |
|---|---|
| raft | With asynchronous writes, the responses of `MsgStorageAppend` leave only after all earlier writes are synced, appends and applies each stay in order, and `Advance` is never called. The stored commit index never exceeds the stored log. |
| raft | `Entries` returns a new slice with at least one entry, `Term` covers the entry before the first, and nothing modifies an entry. The frame carries every field that a peer's message uses. |
| raft | A configuration entry may be applied as other changes or as none. A snapshot supersedes queued entries and memberships, its `ConfState` includes the receiver, and every transfer ends in `ReportSnapshot`. |
| raft | ReadIndex contexts are unique per run. A sole voter answers before it has committed in its term, which the reads allow for. `ForgetLeader` is valid because reads are not lease-based. |
| Pebble | Without a log, batches are flushed whole and in order, so the store and its applied index agree. The Raft log is truncated only behind a finished `Flush`. |
| Pebble | Values are copied before their closer is closed, iterators and snapshots are closed, and nothing writes during a scan of a batch. The write buffer's `Scan` takes its copy and its snapshot under one lock. |
| Pebble | An empty `LogData` batch does sync. `Open` syncs the parent directories that it creates. A torn tail of the agent's log opens (20 seeds). |
| Connect | One goroutine sends and one receives per stream. A truncated message is not `io.EOF`, and its code is one that the administrator's client retries (we had expected `invalid_argument`). |
| net/http | `ClientConn.RoundTrip` waits at the stream limit (1,000 concurrent calls). The window sizes are inside the ranges outside of which they are silently ignored. |

## Faults in the state machine, the client and the agent

| Fault | Fix |
|---|---|
| A restored coordinator fails a mix at an older version. The client dropped that status as stale, so a running agent kept the mix live until it reconnected. | The final state is merged with the held version. |
| A `SetSharing` that a paused node proposed late undid a withdrawal. | The request names a revision. |
| After a restore of the coordinator, the requirement for approval was lost; after one of the agent, it showed and enforced an old consent. | On each connection both take the intersection. Adopting the coordinator's copy would let it widen a consent, and sending the agent's would let an old backup do so. |
| A mix waited without end for the approval of a studio that was busy with other mixes. | That timer ignores progress. |
| A studio in more than 16,384 live mixes, which two full queues reach, could never open a session again. | The `Hello` names the oldest. |
| A repeated `Leave` reported a rejected certificate. | The rejection of a removed key carries the answer. |
| `Leave` named a holder for a row that was withdrawn before its commit. | That row is not counted. |
| Deleted mixes returned after a loss of the state directory. | Their numbers are kept beside the identity. |
| The ledger showed 4,029 of the 6,547 bytes that a proxy received. | It counts at the socket. A further 38 bytes were written after the last flush, so `Close` waits for the sockets. The totals are now equal. |
| A removed account kept receiving its open `WatchMixes` stream. | The token is checked for each change. |
| The ledger grew without a bound (by reading). | 730 days, but never the newest 100,000 entries, so that a wrong clock cannot empty it. |
| Changes of studios, settings and models were only in one node's log output (by reading). | `admin audit --events`. Its first record held free text, which the privacy audit cannot account for; it is now structured. |

An incompatible protocol version and an `https://` proxy had no test. Both worked.

## Deltas in the log, reused segments and generated codecs

A second review read these changes against the sources of Pebble's `vfs`, vtprotobuf and net/http.

| Fault | Evidence | Fix |
|---|---|---|
| A snapshot's store became the current one before it had its log. A concurrent flush, snapshot or backup ended the process. | A test that flushes during 20 installations ended with a nil dereference. | The store is loaded first. |
| A reused segment kept its old contents beyond its last record. If no later segment was as long, a removed studio's rows stayed permanently. | A test searches the files for a deleted value. | A finished segment is truncated. The cost was not measured: only a write beyond the previous length allocates blocks. |
| Pebble creates a manifest's marker before it syncs the manifest's name. A power loss could keep the marker alone, and the store would not open. | The new test that crashes before every call (`storage/crash_test.go`), on a file system that keeps any subset of the unsynced names. We have not seen it on a real one. | The directory is synced when a manifest is created. The first fix opened the directory each time, and an existing test showed that a failed open then ends the process. |
| The cluster test took a file's size for the end of the log. | In 400 seeds, 4 of 35 possible tears were skipped, and 9% of the corruptions hit bytes that nothing reads. | It follows the segment's own records. |
| `MarshalVT` does not validate UTF-8, and a command that fails to decode stops every node at every replay. | By reading. We found no path from a client. | Only uploads, whose one string is the studio's ID, use it. |
| The test of a congested uplink could block the `Hello`, and then hung. | 1 of 160 runs under load, and the one run with the `Hello` delayed by 100 ms. | It first waits for a reply on the session. |
| 14 workstations that waited for the same round probed every 500 ms, which took the studio's uplink above the budget. | `TestLoadWorkstationsUploadAtOnce/conflicts-shaped` at full scale: 400,410 bytes in the worst round. | Probes 800 ms apart gave 399,243 bytes. Now the node sends heartbeats during another call, and the client probes only while nothing arrives: 397,431 bytes. |

Seeded bugs, against the tests of `storage`:

| Bug | Caught before | Caught now by |
|---|---|---|
| Pins are released before the flush | No | `CrashAtEveryCall` |
| A flush also releases the pins of a later drain | No | `FlushKeepsTheSegments` |
| A segment that a replay needs is reused | No | `CrashAtEveryCall` |
| A value moves into Pebble although it was replaced meanwhile | No | `ValueThatIsReplacedWhileItMoves` |
| A segment that is being reused can be pinned | No | `SegmentThatIsTakenForReuse` |
| A finished segment is not truncated | No | `DeletedValueLeavesTheLogFiles` |
| The Pebble batch omits the index | Yes | 5 tests |
| The replay ignores the salt | Yes | 2 tests |
| The salt is constant | Yes | 3 tests |
| A pinned segment becomes a spare | Yes | 6 tests |
| A value's checksum is not checked | Yes | 1 test |
| A snapshot omits the values in the log | Yes | 5 tests |
| A rotation does not sync the directory | Yes | 3 tests |
| Spares are deleted before the store pins them | Yes | 1 test |
| A pinned segment stays a spare | Yes | 1 test |
| `locateEntryData` ignores the term | No | None. It changes nothing, because a committed entry is never replaced. |

These held, by reading: nothing in memory keeps a part of an upload's command; the work that overlaps the versions writes no mix with
a pending version; a reader that an early event wakes waits for the commit; and the streams copy the known fields of a header, an
offer and a skip. A copy of a running node's directory can mix old and new segments. It then fails a checksum or lacks a segment, at
the start or when the value is read, and the node rejoins.

`MemFS.Lock` and `MemFS.ReuseForWrite` take a read lock twice, so the crash test's first version deadlocked with `CrashClone`.

## Left as it is

- **A checkpoint's weights are outside the hash chain.** Covering them needs a digest of all weights in every receipt, which
  puts the whole model into each commit. It would add little: the coordinator computes both the updates and the hashes, so
  the chain does not constrain it, and storage and TLS have checksums. `sketchmix verify` recomputes checkpoints.
- **A member without a trainer for an external model, and busy with other mixes, is never dropped.** Its progress resets the
  absence timer, as designed. Such a round ends only at the 2-hour cap. The requester can finish without it or cancel.
- **An administrator's command has no revision.** A node that is paused between receiving and forwarding one could apply it
  after a later one. The audit events would show that.
- **A studio that loses its whole home** and joins again without a backup sees its deleted mixes again.
