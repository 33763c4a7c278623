# SIGKILL left the ledger short

A lead of an independent tester (a model), who saw 22 KB missing.

- **Cause.** Overhead was recorded every 10 s, after it had been sent. Aborting an upload also reduced its entry before the overhead that
  this entry had covered was written.
- **Fix.** The store holds a reservation of 64 KiB while the agent runs. A socket write that would use more than half of it waits for a
  flush. A clean stop releases the reservation, and the start after a crash turns it into an overhead entry.
- **Test.** `TestLedgerDoesNotUnderstateAfterACrashAndIsExactAfterClose`.
- **Cost.** Each crash overstates the total by up to 64 KiB. One more fsync per 32 KiB of overhead or of a repeated upload, unless another
  one comes first.
