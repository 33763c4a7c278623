# Ordinary pix2pix layouts were refused, and paintings were taken as photos (review-sixth/02, review-fourth/07)

Found by an independent tester (a model). guessed-sides.md and patterned-garments-swap-sides.md have the earlier attempts.

paper-tones-swap-sides.md removes the first two signs of this fix as reasons to accept, so the figures below are those of 9c82f9e, and
`TestSketchesWithFoldsAndAnOpenOutlineAreAccepted` is an expected failure again.

**How it showed.** Colored photos beside ink sketches with five folds and no hem line gave no pairs, although 178d49d used them. So did
real garments, cut out on white, beside a fineliner, and 4 of the 45 styles of `dataset generate`. Paintings without an outline were taken as
the photos of white garments with dark piping.

**Cause.** Every sign looked at one pair, and most at its lines, which a drawing style and a garment's pattern can both produce.

**Fix.** Three signs that do not depend on the style now come before the lines:

- Garments or backdrops that differ in color from pair to pair, while the other side's do not, are photos.
- A backdrop that is too dark for paper is that of the photos.
- Lines on bare paper, opposite filled garments, are sketches.

A side whose garments all have one color is taken as the photos only opposite bare lines or an outlined wash, and never if it is
exactly flat. The 15 pairs are selected by the hashes of their paths, so an added pair replaces at most one of them.

**Measured.** 25 kinds of photo and 34 kinds of sketch were made from 15 real photos, at 256, 64 and 28 pixels. Many combinations are
deliberately confusing. These are the 2,550 of 15 other photos than those on which the rules were chosen:

| Version | Correct | Refused | Swapped |
|---|---|---|---|
| The score of 178d49d | 1,662 | 0 | 888 |
| f385925 | 907 | 1,535 | 108 |
| Now | 1,220 | 1,311 | 19 |

All 45 generated styles are read, and at 256 pixels so are the unchanged and the cut-out photos with all 11 styles of `freehand pairs`.

**Failed attempts.** Measuring the backdrop at the image's border swapped sketches that lie on a desk, in 40 combinations at 256 pixels. Variation
alone would swap markers of several colors opposite white garments, so an outline still vetoes it. Keeping the sides that an agent had
used was not built: it would keep the swaps of 178d49d exactly where the content is ambiguous.

**Tests.** `TestSketchesWithFoldsAndAnOpenOutlineAreAccepted`, `TestPaintingsWithoutOutlineAreNotTakenAsPhotos` and the others in
sides_variation_test.go. The first two had one pair as expected failures, and now have four, because the signs compare pairs.

**Open.** Of the 19 swaps, 18 have checked garments whose fabric is exactly as white as the backdrop. That is the picture of a hatched ink
sketch, opposite sketches that look like photos, so only refusing every ink sketch would prevent it. The other is a painting in the colors of a
piped garment. `TestTexturedPaintingsOfOverexposedGarmentsAreNotTakenAsPhotos` is the expected failure. The refusals that remain are mostly
of paintings without lines, of garments that are all white with dark lines, and of garments of one color at 28 pixels.
`TestCheckedWhiteGarmentsAreThePhotosOfInkSketches` is the expected failure.
