# An interrupted upload started again at byte 0

K6, and promise D5. The project's own records admitted K6, and an independent tester (a model) suspected the limit of two bodies.

## How it showed

Bytes that the client sent for one delta of 337,961 bytes, with TLS, on a simulated clock. The first and last fault come after 300,000.

| Fault | Before | After | Test |
|---|---|---|---|
| The studio's link is down for 3 s | 657,585 to 663,160 | 365,000 to 395,000 | `TestUploadResumesOnItsNodeAfterAnOutageOfTheLink` |
| The log refuses the complete body as overloaded | 681,779 | under 400,000 | `TestCompleteBodyIsSentOnceIfTheLogIsOverloaded` |
| The node is lost | 654,564 | the same | `TestUploadStaysUnderTheBudgetWhenItsNodeIsLost`, expected to fail |

Of 15 interrupted bodies of one studio, the first started again at byte 0 (`TestEveryInterruptedBodyOfAStudioResumes`).

## Causes and fixes

- After a silence, the client blamed the node and tried it last. Now, if no other node answers within the hedge delay either, it
  returns to that node once the link works. Trying it first was rejected, because that would delay each failover from a paused node.
- A node kept a body only if its transfer failed. It now also keeps a complete one whose proposal failed for a transient reason.
- A node kept 2 bodies per studio and 256 in all, but a studio's workstations and interleaved uploads can have 4 MiB in progress. The
  limits are now in bytes: all that a studio can have in progress, and 100 MiB per node, as before.

The cost is one more handshake after an outage. If the old node is down too, the reconnection takes up to one hedge delay longer
(250 ms plus 3 round trips).

## The loss of a node

A node now forwards a body's bytes to its peers as they arrive, once the body is 0.25 s old. They keep them like an interrupted body of their own, outside the log, until the upload ends.
On real processes at 1 Mbit/s, the studio's node was killed after 200,000 bytes. A proxy counted the studio's bytes until the round closed, in one run each.

| Delta | Before | After | Without a fault |
|---|---|---|---|
| 322,000 | 530,429 | 333,003, and 331,931 with another node | |
| 378,000 | 588,442 | 393,575 | 383,634 |

That proxy has no delay, so a long link loses about 25,000 bytes more. Forwarding sends those bodies over the links between nodes twice, so each node limits it to 2 MB/s, or 16 such uplinks.
It needs feature level 5, because an earlier node rejects the frame.
Tests: `TestSlowUploadResumesOnAnotherNodeAfterEachLoss`, `TestForwardedPartsAreJoinedWithoutAGapAndDiscarded`. The expected failure stays, because its upload takes no time.

A tester (a model) then ran `sketchmix bench` at saturation, on three nodes with 6 of 32 idle cores each, in three alternating runs of 8 s. Forwarding has no cost beyond their spread.

| Uploads per second | b98bf908 | With forwarding and that day's other changes |
|---|---|---|
| 16,000 bytes, 40 studios | 16,007 to 21,487 | 18,612 to 21,034 |
| 100,000 bytes, 500 studios | 1,493 to 2,882 | 2,862 to 2,920 |
| 390,000 bytes, 40 studios | 748 to 889 | 856 to 936 |

The host delayed the first run of b98bf908, which gave its lowest figures. With 24 slow uploads at once, and a node killed or paused every few seconds, an acknowledged delta took 398,128 bytes
instead of 412,844, in one run each.

## Still open

No protocol keeps the bytes on the wire under the limit with faults, while it also delivers the delta. Bytes that are in flight to a
node that fails reach no survivor, so the studio must send them again or lose its round. The largest delta leaves 4,000 bytes for
that. One chunk has 16,352, and the replacement connection's handshake takes more than 2,000. Faults can repeat without a bound, so a
smaller delta only raises the number of faults that it takes.

- Forwarding reduces the excess to the bytes in flight, and does not remove it.
- A coarser delta that fits the rest of the budget would change the training, and a head has no such form.
- Giving up the round instead keeps the limit, but a mix of two then waits for the round's deadline and sends the delta anyway.
- Without faults, the largest rounds of two real agents at 1 Mbit/s took 394,568 bytes in 9 s. Heartbeats continue while a round waits, so no margin covers every duration: a round of 245 s took 403,751 bytes at 178d49d.
