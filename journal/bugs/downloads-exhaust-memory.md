# Simultaneous downloads of a model exhausted the memory of a node

review/05. Found by an independent tester (a model).

**How it showed.** 500 `GetModel` calls of one studio for a model of 49 MB killed two nodes with 2 GiB.

**Cause.** The node read and decoded the model before it applied the limit of the studio. `GetVersions` had the same order.

**Fix.** `readDownload` serves both calls. It tests the limits before the read, and at most 4 reads are in progress that the
limits do not count yet.

**Test.** `TestDownloadAboveTheStudiosLimitIsRefusedBeforeItsRead`.

**Cost.** A node reads at most 4 downloads from its store at once. Sending is not limited by that.
