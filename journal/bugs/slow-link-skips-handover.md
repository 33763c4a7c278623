# A clean stop did not hand over on a slow link

Found by an independent tester (a model), in [the last promise check](../promise-check-round-end.md).

- **How it showed.** At a round trip of 600 ms, 3 of 9 clean stops took 2.0 s, and the takeover followed after 14 s instead of about 5.
- **Cause.** The release of the lease had 2 s. A new connection, the read and the update take 4 round trips. This was inferred from the times, and reproduced only in the simulation.
- **Fix.** The release has the 6 s of any other update of the lease.
- **Test.** `TestCleanStopReleasesTheLeaseOfADistantCoordinator`.
- **Cost.** An agent with a standby stops up to 4 s later while the coordinator is unreachable.
