# A definition with corrected lines counted as another one

review9/02, found by an independent tester (a model). It is a regression of 2b546fb, and a remainder is open.

- **Symptom.** `trial` took `nda` from `client`, whose other line was then corrected after a rename, or taken by a later style. `style remove trial` gave `nda` to the private `unlisted-1`.
- **Cause.** `invalidateReplacedOrigins` compared only the text of the lines.
- **Fix.** `isEditedOrigin` also accepts a definition with all of the pairs that the origin kept, according to [`origin_pairs`](style-remove-holds-unrelated-pairs.md), or one from which another style took one of the origin's lines. It applies only if that definition is private.
- **Failed attempt.** 0dd6b1a accepted more than half of those pairs, and any sharing up to the removed style's. That [shared held pairs](held-pairs-enter-a-shared-replacement.md).
- **Still open.** A shared definition does not get the line, nor does one that has lost a kept pair. A correction of `client.txt` leaves the same files as a new, shared `client.txt` for the renamed archive, and in that case the return would share private pairs, as in review8/01. A line that the unreleased 11da18a took has no record of its origin, and goes to `unlisted-N` too.
- **Cost.** A private replacement with all of the origin's kept pairs counts as an edit of it.
- **Tests.** `TestRemovedStyleReturnsALineToAnOriginWithCorrectedLines` and `TestRemovedStyleReturnsALineToAnOriginThatLostAnother` fail without the fix. `TestRemovedStyleReturnsNoLineToAPrivateReplacementWithOnePairOfItsOrigin` covers the threshold. `TestKnownBugRemovedStyleReturnsNoLineToASharedOriginWithCorrectedLines` is the expected failure.
