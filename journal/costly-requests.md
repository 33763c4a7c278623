# Bounding what one studio's requests cost

**Problem.** The pools counted a request after decoding, by its payload, and the rates by its size. Neither predicts the cost: a message of empty
entries decodes to about 48 times its size, and a 9-byte report makes Apply visit a stored consent of 128 KiB.

## Memory

| Option | Result |
|---|---|
| Limit the entries of a message | Rejected by arithmetic. A valid Hello has 16,384 entries, or 1 MB, and a studio has 512 calls. |
| Walk the wire format to estimate the decoded size | Not built. JSON would need a second estimator, and the codec does not know the caller. |
| Refuse once a pool of estimated bytes is full | Not built. The estimate is 64 times too high for uploads, and a refusal ends an honest session. |
| Reserve by `Content-Length`, before reading | Not built. A waiting request's body fills the connection's window, which blocks the requests that hold reservations. |
| **Read the message, then wait for a semaphore of encoded bytes per studio** | 500 sessions of 260 KB peak at 317 MiB instead of over 2 GiB. A studio delays only itself. |

The first version waited with the call's context. An interrupted upload drains its buffered chunks after that context has ended, so it lost them, and
`TestTransfersResumeOnALinkThatBreaksBeforeEachEnds` sent 13.9 MB for a delta of 384 KB. A free share is now taken regardless of the context.

That left the sum over studios open, and the messages that wait.

| Option | Result |
|---|---|
| One semaphore for the node | Not built. A session that reads no replies holds its message without an end, so a few studios would stop all uploads. |
| One pool that refuses | Not built. About 16 faulty studios could fill 256 MiB, and then no withdrawal would arrive. |
| **4 MiB for each studio, and a shared pool above that** | A studio never depends on the others. 40 studios take at most 288 MiB instead of 9 GB (computed). |

A guarantee that small needs the estimate that was rejected above, or an upload's chunk would count 64 times. The walk over the wire format has 20 lines. JSON and gRPC
get the factor of 64, so their large requests use the shared pool.

## Time in Apply

Charging each studio the measured time of its commands was rejected: a burst is admitted before its first charge, and a pause of the host or the
averaging of a busy requester's mixes would throttle honest studios. A change of the consent is instead charged in advance for the stored consent's
size, which is known because such changes run one at a time.

One Apply each, in memory on a loaded host, for a studio in 10,000 live mixes. The second column adds the largest consent and catalogue entry.

| Command | Small consent | Largest consent | Charged for |
|---|---|---|---|
| A report of 15 bytes | 5 ms | 33 ms | The consent and the live mixes |
| A withdrawal from all mixes | 33 ms | 82 ms | The same |
| `SetProfile`, `AddDepositKeys` | 3 to 8 ms | 6 to 21 ms | The live mixes |
| `PauseMixes` for all | 28 to 45 ms | 36 to 41 ms | The named mixes |
| `PauseMixes` with one number 250,000 times | 871 ms | 1,089 ms | The node removes the duplicates |
| `DropMembers` with 80,000 names | 4 ms | 10 ms | Its size |
| `CreateMix` | 0.03 ms | 1 to 3 ms, before the profiles were cached | The members' consents |
| A deposit of 97 bytes | 3 ms | 14 ms | The live mixes, if it is standing |

An inline deposit is charged in advance, because a session
can have many without a reply, and a large one afterwards. `TestStandingDepositIsChargedForTheLiveMixes` covers the first.

Each command that decodes lists of deposits is also charged for their size ([measurement](bugs/long-deposit-list-slows-the-nodes.md)).
