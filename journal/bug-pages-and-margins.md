# Ordinary pages and photos gave wrong sketches (files/05, files/06, files/07, and the two views of files/03)

Found by an independent tester (a model). Every mix was `complete` and not poor.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| files/05 | A photo with a margin is drawn as a rectangle | The finder takes the margin as the backdrop | **Open**; see below | `TestGarmentIsFoundInsideAMargin`, an expected failure |
| files/06 | A printed border broke outlines into dashes | The border was registered as the garment's outline | The one-time training of a color model erases a thin straight line along all four sides | `TestPrintedBorderIsNotLearned` |
| files/07 | Uneven light filled garments with gray | One factor scaled the whole paper | The import divides by a polynomial, fitted first to the page's border and then to all bare paper | `TestUnevenlyLitPageGivesTheSketchOfTheCleanFile` |
| files/03 | Two views were registered onto one garment | The hull spanned both | The leftmost view is used, unless both together have the photo's proportions | `TestSketchWithTwoViewsIsReducedToOneUnlessThePhotoHasTwoGarments` |

No uneven light is found in 1,302 clean sketches of 11 styles.

## Regressions of the first fix (review-pages/02, review-pages/03, review-pages/06)

An independent tester (a model) found these in 86044f2.

- review-pages/02: the import erased the outline of a straight skirt as a border. A sketch alone cannot tell them apart, so the import now
  erases nothing. The training does, and only if the photo's garment is not rectangular and the rest of the drawing encloses an area.
  `TestOutlineOfARectangularGarmentIsNoBorder`, `TestRectangularOutlineThatFillsItsPageIsKept`.
- review-pages/03 and review-pages/06: the finder cropped a plain margin around a filled rectangle. That fixed files/05 and changed none of 3,781
  real photos, but a scarf with a motif on white is the same picture, and lost its outline. It also changed the pixels of stored generators,
  and Python's finder lacked it. The crop is removed. A right fix needs a finder that knows both cases, which is a new model.
  `TestRectangleWithAMotifIsAGarment`.

**Cost.** A revision names files and not pixels, so it does not change. The image cache (version 3) and the one-time training (version 2)
have new versions instead: after the upgrade, every image is decoded and every style is trained once more. Finished mixes keep their
generators and are not marked.
