# The ledger dropped a partly sent upload

consent/27. Found by an independent tester (a model).

- **Symptom.** After a veto in the middle of a large delta, its entry was gone and its bytes were booked as overhead.
- **Cause.** `EndUpload` deleted every entry whose last byte had not been written.
- **Fix.** The client reports each chunk. Once one was passed to the connection, the entry stays, marked as partial, with the bytes
  sent. The total still equals the sockets' counter.
- **Test.** `TestEntriesSumToByteCounter`.
- **Cost.** `LedgerEntry.is_partial`, in studio store version 3. The size can be too high by what the connection had buffered, which
  is then taken from the overhead.
