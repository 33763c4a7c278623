# Concurrent mixes each downloaded a changed deposit

**Found by** a tester who read `StartMix` and then loaded it on real processes.

**How it showed.** A requester behind 1 Mbit/s had kept the styles of five partners, whose deposits then changed. Its next 100 concurrent mixes downloaded 6.0 and 6.3 MB for deposits
of 53 KB, and took 48 and 50 s. A restriction in that studio waited behind them, and its command failed as unconfirmed after 31 s. Before `StartMix`, the same load took 2.0 MB and 16 s.

**Cause.** The prefetch let only one request per style go without a `held_digest`, but an outdated digest downloads as much. The older part: with a new deposit of the same revision, each
mix downloaded it together with its question about the kept generator, before it learned that it must wait for another's training.

**Fix.** One prefetch per style may download. The others still ask, because their guess is usually right, but name the member in `members_without_download`. Skipping their
requests would have cost each overlapping mix a round trip. The question about a generator no longer downloads anything. The load now takes 0.86 MB and 7 s, as without kept styles.

**Cost.** One more round trip for a mix that has waited, and may reuse a generator although its deposit is another one, as with a partner that uploads per mix.

**Tests.** `TestConcurrentMixesDownloadAChangedDepositOnce` fails without either part, and `TestStartMixChecksTheCatalogueAndDeliversTheDeposits` covers the node's.
