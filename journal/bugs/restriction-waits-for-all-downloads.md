# A restriction waited for all pending downloads of deposits

**Found by** a tester who exceeded the 256 kept styles on real processes.

**How it showed.** A requester behind 1 Mbit/s started 54 mixes with 270 styles that it had not kept. Its `studio share` then took 24.7 and 24.8 s, against about 4 s with kept styles.
Partners can use a deposit until then, and the command fails after 31 s.

**Cause.** The agent requested every deposit at once. So each answer on that connection waited behind its whole window of 1.1 MB.

**Fix.** At most 8 prefetches and 8 calls download at a time. The restriction took 3.9 s, and the mixes 28 s as before, in one run with old and new at the same time.

**Cost.** By calculation, 8 deposits of real photos fill 4 Mbit/s for two round trips of 200 ms. On a faster link, a burst's further styles wait one round trip for each 8. The peak was not timed again.

**What remains.** The 4 s are the versions and events of the same burst. A widening has only 5 s, and failed once behind them.

**Test.** `TestDownloadsInProgressAreBounded` fails without either bound.
