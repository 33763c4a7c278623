# A partner kept drawing a style that a stale home had replaced

Found by an independent tester (a model). It is a regression of [an unreleased fix](recovery-makes-live-home-stale.md).

- **How it showed.** After the replacement of a lost machine, the owner replaced all pairs of a style with `--end-with-withdrawal`. The home showed it as private, but the coordinator still shared it, also after the owner's confirmation.
- **Cause.** No scan of a stale home narrowed the coordinator's consent, because the complete home may have shared the new pairs.
- **Fix.** That exception applies only to a style that is unconfirmed, and did not have the pairs that the studio last shared.
- **Left.** For such a style, the status names the wider sharing, and `studio share none` ends it (stale-replacement). No fix was built: the commit point has one digest per style, which cannot tell
  such a replacement from one that the complete home has shared and added to since. `TestKnownBugStaleHomeKeepsAReplacedStyleWithOtherPairsShared` shows it.
- **Test.** `TestStaleHomeWithdrawsAReplacedStyleOnlyIfItHadTheLastSharedPairs`.
