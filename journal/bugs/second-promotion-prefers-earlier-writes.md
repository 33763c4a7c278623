# A home that was promoted twice preferred its earlier writes

Found by a developer (a model).

**How it showed.** By reading: a write that the other home had confirmed between the two promotions lost the merge.

**Cause.** Every write since the first takeover that the follower had not seen counted as later than the follower's.

**Fix.** Only the takeovers after the follower's own count. Earlier writes merge by their versions.

**Cost.** Those versions are wall-clock times.

**Test.** `TestHomeThatIsPromotedAgainKeepsTheOthersLaterWrite`.
