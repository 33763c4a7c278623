# A request of empty entries exhausted the agent's memory

A tester (a model) suspected it. It was reproduced on an agent under `prlimit --data` of 3 GiB.

- **Symptom.** One `Draw` of 160 MB, binary or JSON, or one such `CompleteTask`, ended the agent with "out of memory". A designer may call `Draw`.
- **Cause.** Only the encoded size was limited, and an empty entry of 2 bytes takes about 100 when it is decoded.
- **Fix.** The nodes' estimate of the decoded size moved to `rpc`, and got a counterpart for JSON. The agent refuses a request that would take over twice its size plus 32 MiB.
  The same three requests now get `invalid_argument`, and the agent peaks at 620 MB.
- **What remains.** Requests below 2 MiB have no common budget. `CompleteTask` and the standby's stream [now have one](unbounded-requests-of-known-callers.md).
- **Tests.** `TestRequestOfManyEmptyEntriesIsRefusedBeforeItIsDecoded`, `TestBoundedCodecsDecodeLargeValidRequests`.
