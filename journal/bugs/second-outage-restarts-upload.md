# A second outage restarted an upload at byte 0

review-second/04, found by an independent tester (a model). The link failed during a body, and again just after the client had reconnected.
The body then went to another node from its start: 703,000 to 715,000 bytes for a delta of about 380,000.

Only the failed connection knew that its node held a part, and the next connection failed before it learned the same. The supervisor now keeps
that node's address while a large upload is unfinished, for up to 3 further connections without progress. Without this bound, a node that
closes each connection after the handshake would be dialed forever, with no backoff. The cost is up to 3 more handshakes with such a node.

`TestUploadResumesOnItsNodeAfterAnEarlySecondFault` sends about 300,000 bytes, and 525,000 without the fix. Its case with resets
failed in 3 of 3 runs without the fix, and its silent case in 1 of 3, because the client then picks a node at random.

`hasPartialTransfer` still stays set after a transfer ends. It also exempts a connection that made progress from the backoff, and lets a
paused upload return to its node. A stale value costs one more dial, and is not passed on unless an upload is unfinished.

The tester also saw a stall of 1.6 s restart a body. See [short-outage-restarts-upload.md](short-outage-restarts-upload.md).
