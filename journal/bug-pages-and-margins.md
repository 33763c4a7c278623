# Ordinary pages and photos gave wrong sketches (files/05, files/06, files/07, and the two views of files/03)

Found by an independent tester (a model). Every mix was `complete` and not poor.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| files/05 | A photo with a margin was drawn as a rectangle | The finder took the margin as the backdrop | It crops a plain margin or bars around a filled rectangle first | `TestGarmentIsFoundInsideAMargin` |
| files/06 | A printed border broke outlines into dashes | The border was registered as the garment's outline | The import erases a thin straight line along all four sides | `TestPrintedBorderIsNotInk` |
| files/07 | Uneven light filled garments with gray | One factor scaled the whole paper | The import divides by a polynomial, fitted first to the page's border and then to all bare paper | `TestUnevenlyLitPageGivesTheSketchOfTheCleanFile` |
| files/03 | Two views were registered onto one garment | The hull spanned both | The leftmost view is used, unless both together have the photo's proportions | `TestSketchWithTwoViewsIsReducedToOneUnlessThePhotoHasTwoGarments` |

No margin is found in any of the 3,781 photos of clothing-dataset-small, and no border or uneven light in 1,302 clean sketches of 11 styles.

A first version found a "garment" inside a plain rectangle on a plain backdrop, so a picture without content is now itself the garment.

**Cost.** A revision names files and not pixels, so it does not change. The image cache (version 3) and the one-time training (version 2)
have new versions instead: after the upgrade, every image is decoded and every style is trained once more. Finished mixes keep their
generators and are not marked. A stored generator draws a photo with a margin differently than before.
