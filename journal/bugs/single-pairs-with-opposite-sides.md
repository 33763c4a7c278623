# Single pairs with opposite sides gave their sketches as photos

The remainder of [minority/01](subdirectory-with-opposite-sides.md), found by an independent tester (a model). A smaller one is open.

**Symptom.** With 3 swapped pairs among 103 in one directory, `dataset check` used all 103 and reported nothing.

**Cause.** Only whole styles and directories were judged.

**Rules tried.** The data was 83 sets: rendered garments, synthetic studios, and 170 real photos with sketches that filters derived from them. The sides of 32 large
ones, with 3,610 pairs, are decided. A mixed layout is one of those plus 10 correct pairs of another set. No rule rejected a correct pair of an unmixed one.

| A pair is rejected if | Swapped pairs found, of 3,610 | Mixed layouts that lose a correct pair, of 2,624 |
|---|---|---|
| It alone points to the opposite sides | 3,152 | 256 |
| Also, 4 or more such pairs do together | 3,152 | 160 |
| Instead, it and the sample are both filled opposite bare lines | 924 | 63 |
| Instead, each image is within the range of the sample's other side | 2,811 | 0 |

The first three reject white garments with dark lines opposite paintings.

**Fix.** `rejectSwappedPairs` applies the last rule, and names the pair. It compares only with the sampled pairs that each confirm the sides. With 0 to 4 pairs of the
other set in the sample, it rejected no correct pair in 12,347 mixed layouts. It checks only a pair whose sketch has more than 1.5 times the median ink.

Imports of 31 layouts with 5 swapped pairs each used 7 of those instead of 47, and rejected none of the 3,285 correct pairs. The other 108 were unusable before too.
All these figures are for a sample by path. The sample is now selected by pair ID.

**Still open.** A swapped pair is used if it is ambiguous alone, is unlike the sample, or has little ink, as with a pale garment.

**Cost.** A checked pair is decoded once more, and the result is cached beside the images. `dataset check`, which has no cache, took 15.0 to 17.1 CPU seconds
instead of 11.8 to 13.1 for 300 pairs with shaded sketches, in three alternating runs on a loaded machine. A style that had imported a swapped pair is trained again
without it. [Added pairs change the sample](rename-changes-the-skipped-pairs.md), so that can also happen later.

**Tests.** `TestOppositePairsWithinOneDirectoryAreNotSwapped` fails without the fix. `TestPaintingsOfPipedGarmentsAmongOtherPairsAreUsed` covers a mixed layout, and
`TestKnownBugOppositePairsWithPalerGarmentsAreSwapped` is the expected failure.
- **Independent measurement.** A tester (a model) swapped 10 pairs in each of 12 styles, 11 of them on real garment photos. One run of `dataset check --size 32` named 66, skipped 1 as dark, and used 53.
