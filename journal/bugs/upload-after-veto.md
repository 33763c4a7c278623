# An upload left after the veto had returned

consent/13. Found by an independent tester (a model).

- **Symptom.** The link failed while the head was written. After the veto, the kernel retransmitted it from the closed socket, and the
  requester got the style.
- **Cause.** A plain close keeps unsent data, and cancelling an upload removed it only from the client's queue.
- **Fix.** Every socket has a linger time of 0, which also covers an agent that exits. A veto, a withdrawal, a disabled model or a
  new need for approval closes the connection if the mix has an unanswered upload. The client sends no queued upload
  whose context has ended, so the next connection cannot carry it.
- **Test.** `TestClosedSocketDiscardsItsUnsentBytes`, `TestVetoDiscardsAnUploadThatTheConnectionHolds`.
- **Cost.** Such a decision can cost the studio one reconnection. Bytes that a proxy or a router has already taken cannot be
  recalled.
