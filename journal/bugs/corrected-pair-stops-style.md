# Correcting one pair of a pix2pix layout left the style without pairs (operator4/01)

Found by an independent tester (a model). It is a regression of 7b159fc; see upgrade-flips-sides.md.

**How it showed.** One of 200 pairs in `trainA` and `trainB` had its two files exchanged. After the owner corrected it, the style had no pairs, because
"an earlier import took them the other way round", and its mixes waited.

**Cause.** One pair whose ID was in a history with the sides exchanged counted as a changed guess for the whole layout.

**Fix.** A changed guess exchanges nearly all pairs. The layout is refused only if at least half of the pairs that any style's history has were last imported the other way round.
At first they were counted per style; see definition-swaps-sides.md.

**Test.** `TestCorrectingOneExchangedPairKeepsTheSides`.
