# A narrower sharing accepted the pairs of a style that waited after a join

A lead from a model's review, confirmed by the test below.

- **How it showed.** A style waited because it had other pairs than the lost home last shared. A shorter list or "Ask me before each mix" ended the wait, so the remaining partners could get held pairs.
- **Cause.** Every `SetSharing` without a description counted as the owner's decision on the pairs.
- **Fix.** A change that takes anything away does not count, unless it makes the style private. **Cost.** The owner repeats such a change to accept the pairs.
- **Test.** `TestNarrowerSharingAcceptsNoPairsAfterAJoin`.
