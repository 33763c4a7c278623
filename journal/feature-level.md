# Feature level and state hash

## Problem

Nothing tied `Apply` to a version. With a changed averaging step on one node of three, studios received different versions while
all nodes looked healthy, and a replay after SIGKILL rewrote acknowledged hashes.

## Announcing support

| Option | Outcome |
|---|---|
| Each node's level in the replicated state | Not built. An old node would not store it, so the states would differ before the raise. |
| A field of `Presence` that only the servers read | Drafted and dropped: only a node that can serve proposes one |
| Metadata in the nodes' pings | Chosen. The leader proposes `RaiseLevel` when every member has announced it. |

A new cluster could start at the highest level, but one node of it may run the old binary, which would stop. So it waits for its
running members too.

Old nodes discard unknown request fields. A sealed request would silently become a plain one, so the client refuses to send it to a
node that reports no level. An old node also *stores* unknown fields of a model, so a momentum that was registered at level 1 would
come alive after an upgrade. Models of level 2 therefore have their own key prefix.

3,001 random logs, with level 2 fields in them, gave the same store byte for byte on 1dd2685 and on the new code. 151 are kept as a test.

## What to hash

| Option | Outcome |
|---|---|
| The stream of writes | Not built: it depends on how entries are batched |
| The whole store at agreed indexes | Not built: gigabytes for each comparison |
| At each tick: the previous hash, a sum of the digests of new versions and records, and 1/32 of the live records | Chosen. It took about 1% of a node's CPU with 3,000 mixes. |

A wrong version shows at the next tick, and any other difference within 8 s. A differing node still answers until a peer's next
ping. Two nodes that differ while the third is down both stop, because neither can know which is right.
