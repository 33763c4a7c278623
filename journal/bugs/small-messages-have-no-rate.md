# No rate counted the small messages of a stream

**Found by** a tester (a model), on real processes with two cores each, beside 100 honest uploads per second.

**How it showed.** For 15 s, one studio sent ten streams to the leader.

| Messages | The leader's CPU time | Others' median | After the fix |
|---|---|---|---|
| Ordinary chunks | 4.2 s | 6 ms | |
| Chunks of one byte | 20 to 27 s while it led | Up to 66 ms | 4.3 to 4.9 s, 3 ms |
| Empty messages of a session | 29 s | 6 ms | 4.3 to 4.9 s, 3 ms |

Since nodes forward slow uploads, the chunks also got the leader marked as degraded, in 3 of 4 runs. It then gave up its studios. With b98bf908, that happened in none of 4.

**Cause.** The rates counted calls, uploads and skips. Forwarding counted only bytes, and sent a note for each chunk through the queues of the log's messages.

**Fix.** A studio's heartbeats and chunks below 1 KiB are paced to 5,000 per second and node. A note has at least 4,096 bytes.

**Cost.** After the loss of its node, a client with smaller chunks repeats up to 4,095 more bytes.

**Tests.** `TestSmallChunksArePaced`, `TestEmptySessionMessagesArePaced`, `TestSmallChunksShareANote`.
