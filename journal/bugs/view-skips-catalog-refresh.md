# A view used a stale catalogue while another one refreshed it

designer4/09, found by an independent tester (a model).

**Symptom.** A request that arrived during another request's refresh was answered from the previous catalogue, and so lacked an `outdated` mark.

**Cause.** `refreshCatalog` returned at once if `TryLock` failed. By the code, a late response could also replace a newer catalogue.

**Fix.** A view waits for the refresh in progress. That one may precede the success of the view's mix, so the view then repeats the check of
the expiry. Fetches are numbered, and only a later one replaces the catalogue.

**Rejected.** A plain `Lock`: with an unresponsive coordinator, each view would leave a goroutine and wait for 1 s. Views share one timeout instead.

**Tests.** `TestViewDuringARefreshWaitsForALaterOne`, `TestUnansweredRefreshDelaysViewsOnlyUntilItsTimeout` and
`TestLateResponseDoesNotReplaceANewerCatalog`.

**Cost.** A view can wait for two fetches, of at most 1 s each.
