# The ledger counted a resumed upload twice

stress/04, found by an independent tester (a model).

- **Symptom.** After interruptions of a 370 KB upload, the ledger's total was 824,930 bytes for 480,937 that were sent.
- **Cause.** The attempt that reached the payload's end kept an entry of the whole size, although it had sent only what the node lacked.
- **Fix.** Each entry has the bytes of its own transmission, and a smaller one is partial. The script had already stopped reproducing, because commits no longer
  interrupt an upload, but a lost session still did.
- **Cost.** None.
- **Test.** `TestResumedUploadsAreCountedOnce`.
