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

## Time in Apply

Charging each studio the measured time of its commands was rejected: a burst is admitted before its first charge, and a pause of the host or the
averaging of a busy requester's mixes would throttle honest studios. A change of the consent is instead charged in advance for the stored consent's
size, which is known because such changes run one at a time.
