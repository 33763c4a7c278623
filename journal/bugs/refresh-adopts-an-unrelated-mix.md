# A refresh adopted an unrelated mix with its ID

review11-agent/05, found by an independent tester (a model).

- **How it showed.** `mix refresh Spring --id winter` exited with 0, trained nothing and named the older mix `winter` Spring. Both had the same blend.
- **Cause.** An equal request with a known ID counted as a repetition, unless that ID was the origin of the refreshed mix's chain.
- **Fix.** The ID of a mix that is no refresh is also refused if that mix precedes the refreshed one by both number and creation time.
- **Cost.** One more read of a record for such a request.
- **Open.** A newer unrelated mix with an equal request is still adopted: its record equals that of an earlier release's refresh whose reply was lost.
  The check also omits the refreshes of other mixes, because a chain's links can be lost. No fix of either was attempted.
- **Tests.** `TestRefreshWithTheIDOfAnOlderUnrelatedMixIsRefused`, `TestKnownBugRefreshAdoptsANewerUnrelatedMix`.
