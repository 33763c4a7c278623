# An outage that ended at the silence timeout restarted an upload

Part of K6. An independent tester (a model) saw it once, with a stall of 1.6 s.

- **Symptom.** The link returned just as the client gave up its connection. The body went to another node from byte 0, and the round exceeded
  400,000 bytes.
- **Cause.** The client returned to the node with the partial body only if no other node answered promptly. Here one did, so the outage
  looked like a silent node.
- **Fix.** After a silence during a large upload, the client dials that node and another at once. It stays if the handshake completes within
  2.5 round trips plus 50 ms. A delta of 258,438 bytes now takes about 296,000.
- **Rejected.** Dialing that node first delays each failover by a whole attempt. Without the limit of one such dial per 10 s, the client
  never leaves a node that completes handshakes and stalls bodies; the test below fails without it.
- **Test.** `TestUploadResumesAfterAnOutageThatEndsAtTheSilenceTimeout`, formerly an expected failure, and `TestUploadLeavesASilentNode`.
- **Cost.** One more handshake. A failover from a paused node during an upload takes up to 50 ms plus half a round trip longer, and one from
  a node that still completes handshakes takes one more silence timeout. A second such outage within 10 s still restarts the body.
