# No limit counted the unread streams of all studios

**Found by** a tester (a model), on real processes.

**How it showed.** 70 faulty studios each opened 500 `StartMix` streams and read none. The node peaked at 1,274 and 1,458 MiB, which grew with the number of studios. The streams held three
quarters of the download pool for as long as their connections lasted, and more studios would have filled the rest.

**Cause.** Calls had only a limit per studio. The pool guaranteed a studio nothing. The connection's write timeout does not cover a stream that waits for its window.

**Fix.** Each studio has 32 calls, and 16 more for its sessions and restrictions. Further ones come from 8,192 that all share. A studio's first 512 KiB of downloads, which hold any deposit,
are exempt from the node's limit. A response ends after 2 minutes in which its client has taken less than 64 KiB.

The same load peaks at 893 MiB, in one run. Beside it, another studio's mixes and restrictions all succeeded. By calculation, each further faulty studio adds about 3 MB instead of 18.

**Cost.** While the shared calls are in use, an honest studio's burst has 32 calls in progress instead of 128. A download above 512 KiB, such as a large model, still competes for the pool.

**Tests.** `TestCallsOfSeveralStudiosHaveACommonLimit`, `TestFullDownloadPoolAdmitsOneDepositOfEachStudio`, `TestUnreadResponseEndsAndFreesItsMemory`.
