# A node that was paused while it stopped blamed its disk

- **Found by** stopping the tests of `admin` with SIGSTOP for up to 12 s.
- **Symptom.** The node ended with "storage did not finish its work when the node stopped; the disk is stalled or full", and so did the test.
- **Cause.** The wait for the storage had a timer of 10 s, which also ran while the process did not.
- **Fix.** The wait counts ticks, as the replica's other timeouts do. A paused process misses them.
- **Test.** `TestPauseWhileTheDiskClosesIsNoStalledDisk`.
