# The requests of several studios could exhaust a node's memory

ID: decoded-requests. Found by the project's developers (models).

- **Symptom.** Each faulty studio could hold about 100 MB of decoded requests, and 128 MB more that waited to be decoded. Nothing limited the sum.
- **Cause.** The only bound was a semaphore per studio. It exempted small messages, and began after a message had been read.
- **Fix.** Every message is counted from its first byte, and with an estimate of its decoded size before it is decoded. Each studio has 4 MiB, which hold any
  valid binary request. More comes from 128 MiB that all share, or the request gets `OVERLOADED`. [costly-requests.md](../costly-requests.md) has the alternatives.
- **What remains.** A studio's connections and calls have only their own limits, of 128 windows of 128 KiB and 512 calls.
- **Tests.** `TestDecodedRequestsOfSeveralStudiosHaveACommonLimit`, `TestLargestValidRequestsFitIntoTheGuaranteedMemory`.
