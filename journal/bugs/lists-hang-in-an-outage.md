# The lists of partners and credits waited 30 s in an outage

Found by a tester (a model), on real processes with a stopped node.

- **How it showed.** Every `mix partners` and `studio credits` took 30 s to fail, and the pages showed "Loading" in those lists. Mixes of own styles and the other parts of the pages worked.
  The commands' timeout of 15 s did not apply, because it covers only an agent that does not answer.
- **Cause.** Each call waited for the coordinator's full timeout, however long the agent had been disconnected.
- **Fix.** `ListPartners` and `ListCredits` end once the client has had no connection for 8 s, which they check each second. A slow connection keeps its 30 s.
  An answer from the cache was rejected: it has neither the credits nor whole entries, and would show outdated consent.
- **Cost.** These lists no longer wait for the end of an outage of 8 to 30 s. A change, such as a mix with a partner, still does.
- **Tests.** `TestQueryFailsEarlyWhileTheCoordinatorIsSilent`, `TestSlowQueryOutlastsAShortOutage`.
