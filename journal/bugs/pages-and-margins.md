# Ordinary pages and photos gave wrong sketches (files/05, files/06, files/07, and the two views of files/03)

Found by an independent tester (a model). Every mix was `complete` and not poor.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| files/05 | A photo with a margin is drawn as a rectangle | The finder takes the margin as the backdrop | The margin is replaced if the picture in it holds a garment; see below | `TestGarmentIsFoundInsideAMargin` |
| files/06 | A printed border broke outlines into dashes | The border was registered as the garment's outline | The one-time training of a color model erases a thin straight line along all four sides | `TestPrintedBorderIsNotLearned` |
| files/07 | Uneven light filled garments with gray | One factor scaled the whole paper | The import divides by a polynomial, fitted first to the page's border and then to all bare paper | `TestUnevenlyLitPageGivesTheSketchOfTheCleanFile` |
| files/03 | Two views were registered onto one garment | The hull spanned both | The leftmost view is used, unless both together have the photo's proportions | `TestTwoViewsBecomeOneUnlessThePhotoHasTwoGarments` |

No uneven light is found in 1,302 clean sketches of 11 styles.

## Regressions of the first fix (review-pages/02, review-pages/03, review-pages/06)

An independent tester (a model) found these in 86044f2.

- review-pages/02: the import erased the outline of a straight skirt as a border. A sketch alone cannot tell them apart, so the import now
  erases nothing. The training does, and only if the photo's garment is not rectangular and the rest of the drawing encloses an area.
  `TestOutlineOfARectangularGarmentIsNoBorder`, `TestRectangularOutlineThatFillsItsPageIsKept`.
- review-pages/03 and review-pages/06: the finder cropped a plain margin around a filled rectangle. That fixed files/05 and changed none of 3,781
  real photos, but a scarf with a motif on white is the same picture, and lost its outline. It also changed the pixels of stored generators,
  and Python's finder lacked it. The crop was removed.

## The second fix of files/05

The finder now runs on the picture inside a margin, and keeps that result only if it is a garment: large, no rectangle, clear of the picture's
border, and with confident logits. Otherwise the rectangle is the garment, as before. Python's finder does the same.

| 170 real photos each | Size and shape alone | Also border and confidence |
|---|---|---|
| With a white, black or cream margin: taken as a picture | 159, 167, 162 | 151, 159, 147 |
| Their fabric as an exact or a slightly rotated rectangle on white: wrongly taken as a picture | 145, 59 | 0, 0 |
| Unchanged, and 360 cut out on a plain backdrop: changed | 0 | 0 |

Size and shape alone failed, because the network invents a garment in any fabric. The limits were chosen on these sets. The weights are unchanged,
but a stored generator now draws the garment of a photo with a margin, where it drew a rectangle.
`TestRectangleWithAMotifIsAGarment`, `TestRectangularFabricIsAGarment`, `test_mask_inside_a_margin_is_that_of_go`.

**Open.** About 1 in 10 photos with a margin is still drawn as a rectangle. A small garment is the same picture as a scarf's motif.
../outline-corrections.md has the later fix. margin-rectangle-is-not-reported.md continues.

**Cost.** A revision names files and not pixels, so it does not change. The image cache (version 3) and the one-time training (version 2)
have new versions instead: after the upgrade, every image is decoded and every style is trained once more. Finished mixes keep their
generators and are not marked.
