# `style split` made the wrong group private

consent2/13, found by an independent tester (a model).

**Symptom.** With two hands of 500 pairs each, `dataset check` and the agent numbered the groups differently. The owner read the
order from the only command that named samples, and her confidential hand stayed in the shared style.

**Cause.** Groups are sorted by their size in a sample, and the two used samples of 768 and 512 pairs. A pair that was added
between `style list` and `style split` could change the order too.

**Fix.** Both use `groups.ShownPairCount`. `style list` names a typical photo of each group, so its order can be checked where the
agent's pairs differ from the directory's, as with held pairs. `SplitStyle` is refused if the order has changed since an earlier listing (another-listing-defeats-the-order-check.md).

**Test.** `TestOwnerSplitsAStyleAndSharesOnlyOnePart` compares both outputs for 576 pairs, and
`TestSplitIsRefusedIfTheGroupsHaveAnotherOrderThanListed`.

**Cost.** `dataset check` samples 512 pairs instead of 768, so it can miss a smaller group, which the agent could not have split
anyway. The last listing is in memory, so a restart between the two commands skips that check.
