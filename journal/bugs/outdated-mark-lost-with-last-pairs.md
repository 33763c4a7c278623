# A mix lost its `outdated` mark with the last pairs of its style

designer4/08, found by an independent tester (a model).

**Symptom.** Deleting one pair marked a mix outdated. Deleting all the others removed the mark.

**Cause.** A style without pairs, an absent one and one in a data set that cannot be scanned all had revision 0, which means unknown.

**Fix.** For the comparison, the first two have the revision of the empty set, and the third keeps its last one. Partners receive that as
`undersized_revision`, so they still do not select the style.

**Left.** Below feature level 3 the coordinator drops that field, so only the style's own studio has the mark. A partner learns no revision of a
style that is no longer shared with it. This is the known issue unmarked-outdated. Its expected failure,
`TestKnownBugMixLosesItsOutdatedMarkOnceThePartnerWithdrawsTheStyle`, covers the second case.

**Tests.** `TestMixIsOutdatedOnceItsStyleHasNoPairs` and `TestLastKnownRevisionOutlastsAnUnmountedDataSet`. **Cost.** None.
