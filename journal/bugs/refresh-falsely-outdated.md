# A refresh called its current result outdated

review3-agent/01, found by an independent tester (a model).

**Symptom.** A partner added pairs, and the requester refreshed at once. The mix had the newest revision, but `--wait` printed `complete, outdated`
in 4 of 4 runs. One run of 178d49d did not show it. bd5cb97, which lets the partner wait for its training, probably exposed it.

**Cause.** Revisions are hashes, so a difference does not say which one is newer. `markOutdatedStyles` compared with a cached catalogue that
could be older than the mix's revision. Every view and the `mix_complete` event used that comparison. `WatchMixes` also never fetched the
catalogue, so it missed a result that was outdated.

**Fix.** A catalogue marks only the mixes whose success the agent had recorded before it requested that catalogue. A counter orders the two, so
no clock is involved. A success expires the catalogue, and a watch fetches it before it sends a successful mix.

**Rejected.** Only fetching in the watch: the answer would stay wrong if the fetch is slow or fails.

**Tests.** `TestCatalogueFromBeforeTheEndOfAMixDoesNotMarkItOutdated` and `TestWatchMarksAMixWhosePartnerHasAddedPairsOutdated`.

**Cost.** At most one more catalogue per successful mix, for which its last view waits up to 1 s, and one map entry per such mix until the agent
restarts. An agent that loses its connection just after a success does not mark that mix for a partner's change until it reconnects, as after a
restart. The `mix_complete` event names a partner's change only if a view has fetched the catalogue first.
