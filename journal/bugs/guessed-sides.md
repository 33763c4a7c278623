# Sides of a pix2pix layout were guessed wrongly (files/04, files/10, review-pages/01)

Found by an independent tester (a model).

**How it showed.** Sketches on gray paper were taken as the photos of products on white (files/04). The files below `train/A` and
`train/B`, and plain photos below `train`, were cut in halves and used as pairs (files/10). Neither gave a warning.

**Cause.** The photo score was measured before the paper was corrected, any median quotient above 1 decided, and every file below
`train` counted as side by side. By the code, swapped sides break the privacy promise too: a one-time training holds prepared photos,
which workers receive and on which uploaded weights are trained, and those were the real sketches.

**Fix** (the vote is replaced in patterned-garments-swap-sides.md). Four signs vote: raw darkness; darkness and color after the lines are removed and the paper is scaled to white; color against gray; and the
absence of strong thin lines. A side must lead by two, or by one with the lines on the other side. A comparison must hold in four fifths of 15 pairs,
so one new pair cannot flip a style. Otherwise the style has no pairs and one problem that names the cause; that also covers the halves of plain
photos. A layout inside `train` is read as that layout, and halves are those of the displayed image.
A pair's ID depends on the order of its sides, so a corrected style gets a new revision: nothing that was learned with swapped sides is
uploaded again, and its mixes are outdated.

**A regression (review-pages/01).** The first fix, 8f9992f, used the scaled darkness alone. An independent tester (a model) showed that it swapped pale
garments on a gray backdrop. Of that tester's 18 combinations, 178d49d swaps 4; the vote reads 16 correctly and refuses 2.

**Tests.** `TestPaleOrGrayGarmentsAreThePhotosOfLineSketches`, `TestHalvesAreThoseOfTheDisplayedImage`,
`TestSketchesOnGrayOrTintedPaperAreNotTakenAsPhotos`, `TestAmbiguousSidesGiveAProblemAndNoPair`.

**Cost.** An import of such a layout decodes 15 pairs instead of 7. A close guess that was right is now refused until the
directories are renamed.
