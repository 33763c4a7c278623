# The timeout of unread responses ended those of a slow link

**Found by** a tester (a model) that read [that fix](unread-streams-have-no-common-limit.md), on real processes.

**How it showed.** The Go client made 40 concurrent calls of `GetModel` over 160 kbit/s. In two runs, 6 and 3 failed with `INTERNAL_ERROR`. With b98bf908, all succeeded.

**Cause.** Each response had to take 64 KiB in 2 minutes, however many shared the link.

**Fix.** The timeout is at least 32 s per call on the connection, so the connection as a whole needs the 2,048 bytes/s of an upload. All 40 calls succeed. A retry in the client would
not reach earlier clients, and its attempts would share the same link.

**Cost.** 128 unread responses on one connection last up to 68 minutes. The limits on their memory are unchanged.

**Later calls.** The calls were counted only at the start of each 64 KiB. Another tester (a model) began one `GetModel` of 340 KB over 48 kbit/s, and 30 more 2 s later, which it cancelled after 150 s.
The first failed with `INTERNAL_ERROR`, and alone it took 56 s. A waiting write now counts the calls again every 32 s, for one timer per write, and the first completes after 364 s.
The last 4 KiB of a response, which are flushed after the write, still keep the last count.

**Test.** `TestResponseWithItsShareOfASlowConnectionCompletes`.
