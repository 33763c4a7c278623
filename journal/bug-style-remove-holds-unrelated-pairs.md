# `style remove` holds pairs as those of a style that never had them

review8/04, found by an independent tester (a model). Open, as unrelated-holds.

- **Symptom.** After `style add client nda`, `style add trial nda public`, `style add final nda` and `style remove trial`, the 80 pairs of `public` are held as pairs of `client`. The message names `style release`.
- **Cause.** `returnTakenLines` counts a line that another `style add` has taken as edited. `RemoveStyle` then assigns all pairs of the style to that line's origin.
- **Why it is open.** No fix was attempted. Each one removes holds, and so shares more pairs, which needs an independent review. A candidate is to skip the lines that `TakenLines` records as taken from the removed style. It would release pairs of `client` that were moved from `nda` to `public` within `trial`.
- **Test.** `TestKnownBugRemovedStyleHoldsPairsThatItsOriginNeverHad`.
