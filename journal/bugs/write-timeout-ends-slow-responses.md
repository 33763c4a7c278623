# The timeout of unread responses ended those of a slow link

**Found by** a tester (a model) that read [that fix](unread-streams-have-no-common-limit.md), on real processes.

**How it showed.** The Go client made 40 concurrent calls of `GetModel` over 160 kbit/s. In two runs, 6 and 3 failed with `INTERNAL_ERROR`. With b98bf908, all succeeded.

**Cause.** Each response had to take 64 KiB in 2 minutes, however many shared the link.

**Fix.** The timeout is at least 32 s per call on the connection, so the connection as a whole needs the 2,048 bytes/s of an upload. All 40 calls succeed. A retry in the client would
not reach earlier clients, and its attempts would share the same link.

**Cost.** 128 unread responses on one connection last up to 68 minutes. The limits on their memory are unchanged.

**What remains.** The calls are counted at the start of each 64 KiB, so those that begin later do not extend that piece's timeout.

**Test.** `TestResponseWithItsShareOfASlowConnectionCompletes`.
