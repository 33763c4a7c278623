# Promoting a standby that was never in sync ended offline use

standby/24, found by an independent tester (a model).

- **How it showed.** After the merge, offline use was undecided, and the history named an earlier release.
- **Cause.** The migration took the `sealing-keys.json` of `standby join` for an earlier release's.
- **Fix.** It skips a home that has joined as a standby.
- **Cost.** None.
- **Tests.** `TestPromotedStandbyThatNeverFollowedIsNoUpgradedHome`.
