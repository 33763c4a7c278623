# A warm start outlived the deleted pairs of a derived style's parent

consent2/12, found by an independent tester (a model).

- **How it showed.** A partner's style was trained again after its parent had lost pairs. The next mix still started from the earlier mix's warm start.
- **Cause.** Warm starts were matched by `style_revision`, which covers only the style's own pairs.
- **Fix.** Each upload carries `ancestry_digest`, a keyed digest of its sources in other styles. The coordinator copies it to the member's status from feature level 3, and a warm start needs the same digests.
- **Rejected.** Folding the sources into the revision: the catalogue has one revision for a style, but each model's training can have another parent.
- **Test.** `TestWarmStartEndsWithThePairsOfAPartnersParentStyle`, `TestAncestryDigestIsRecordedOnlyFromLevel3`.
- **Cost.** 5 bytes in each upload and each member's status. Warm starts from before level 3 are not reused after it. Below that level, and with a partner on an earlier release, the match is by revision alone.
