# One studio's messages exhausted a node's memory

- **Found by** an independent tester (a model).
- **Symptom.** 500 sessions with one message of 260 KB each took a node from 61 MiB past 2 GiB in 6 s.
- **Cause.** An empty entry has 2 bytes and decodes to about 100. No pool counted a decoded message, and a session kept it while each entry waited for
  the rate limit.
- **Fix.** A studio has at most 512 KiB of messages above 2 KiB in use, counted before decoding, in every protocol and call. Further ones wait. The
  same load now peaks at 317 MiB. See [costly requests](../costly-requests.md).
- **Cost.** One semaphore operation per large message, which was not timed.
- **Left.** The bound is per studio, so several faulty studios add up.
- **Tests.** `TestStudioHasAtMostTwoLargeSessionMessagesDecoded`, `TestStudioHasAtMostTwoLargeRequestsDecoded`.
