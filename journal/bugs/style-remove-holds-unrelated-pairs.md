# `style remove` held pairs as those of a style that never had them

review8/04, found by an independent tester (a model). Its remainder is open, as unrelated-holds.

- **Symptom.** After `style add client nda`, `style add trial nda public`, `style add final nda` and `style remove trial`, the 80 pairs of `public` were held as pairs of `client`.
- **Cause.** `returnTakenLines` counts a line that another `style add` has taken as edited. `RemoveStyle` then assigned all pairs of the style to that line's origin.
- **Fix.** A `style add` that takes a line stores the earlier style and the path of each pair in `origin_pairs`, an optional field of `style-membership.json`. `RemoveStyle` scans again, and assigns a pair that is still at that path, and at no other, to its earlier style. The usual rules for holds then apply. A held pair gets no record, and a reused name or a merge with another membership discards it.
- **Not chosen.** Skipping the lines that another style has taken. It would release pairs of `client` that were moved from `nda` to `public` within `trial`. Comparing only the content: it would release a pair that the owner has moved into `nda`.
- **Still open.** Pairs that were added, edited or moved since the last scan before `style add` are held as before, and so are all after such a merge, or if `style add` preceded the agent's first scan. A new content in `public` can be a pair of `client` that was moved and edited.
- **Cost.** One ID and path per taken pair, and one ID per other pair of an origin, until the style is removed. `style remove` computes content IDs, with the scans' cache. `style add` [uses those of the last scan](interrupted-style-add-leaves-pairs-shared.md).
- **Tests.** `TestRemovedStyleHoldsNoPairsThatItsOriginNeverHad` fails without the fix. `TestRemovedStyleHoldsPairsThatWereMovedOutOfATakenLine` and `TestRemovedStyleHoldsPairsThatWereMovedIntoAnEditedLineAfterTheLastScan` cover the two rejected designs. `TestKnownBugRemovedStyleHoldsPairsThatWereAddedToItsOtherLines` is the expected failure.
