# The designer corrects the outline

**Problem.** The finder merged every worn garment with its wearer, and 3 of 8 garments on hangers had wrong outlines. It was trained on flat
garments, and nothing in a photo says which of a person's garments is meant, so more training cannot solve this.

## Segmentation

The public photos have no wearers and no masks. The test scenes therefore paste a real garment, cut out by the finder, onto another photo: over a
drawn body with real trousers, on a drawn hanger with a shadow, or beside another garment. Plain photos whose outline is right check that a stroke
does no harm. A simulated designer draws each stroke through the largest remaining error; in half of the scenes her first is on the garment.
The weights were chosen by coordinate search on 114 scenes of the `validation` photos.

| Version, on the tuning scenes | Mean IoU after 1 stroke | 2 | 4 | Plain photos after 2 |
|---|---|---|---|---|
| The finder alone | 0.69 | | | 0.99 |
| Colors, geodesic distances and the finder's logits (without the plain photos, from 0.61) | 0.32 | 0.68 | 0.92 | |
| The frame as a weak backdrop mark, and the estimate's core in place of missing garment marks | 0.75 | 0.86 | 0.95 | 0.97 |
| A bias toward the backdrop, and a shorter reach of a mark | 0.89 | 0.92 | 0.97 | 0.84 |

- With marks of one kind, their side flooded the photo. A designer's first stroke is always of one kind, so the implicit marks are essential.
- The bias is the largest single gain, because it removes unmarked arms and legs. It also removed unmarked parts of right outlines. Counting
  the plain photos three times led to a lower bias while no mark contradicts the finder, a stronger prior and a three times higher cost of the cut.
- Left free, the search weighted lightness 10 times as much as chroma. That probably fits the pasted edges, so the ratio was fixed at 1.

The final weights, on scenes of the `test` photos, which the search never saw (mean IoU, and scenes at 0.95 or more):

| Scenes | Finder | 1 stroke | 2 | 3 | 5 |
|---|---|---|---|---|---|
| 30 worn | 0.47 (0) | 0.68 (4) | 0.88 (15) | 0.90 (19) | 0.98 (28) |
| 30 on a hanger | 0.71 (1) | 0.82 (9) | 0.93 (20) | 0.94 (23) | 0.97 (25) |
| 30 in clutter | 0.76 (3) | 0.90 (17) | 0.96 (24) | 0.99 (29) | 0.99 (29) |
| 24 plain | 0.99 (23) | 0.98 (22) | 0.98 (22) | 0.98 (24) | 0.98 (24) |

A segmentation took 75 ms at the median and 360 ms at most, on one core of an overloaded machine. On a running agent, a stroke on a photo of 12 megapixels was answered in 140 to 180 ms.

Twelve real `test` photos with a wrong outline got 1 to 4 strokes each, drawn without seeing any result (model-labelled). All improved. The hanger's
body went in all 9 that have one, and its ends stayed in one. Narrow gaps between a sleeve and the body stayed filled in 4, and 5 lost or still lacked
a corner or cuff. Each needs another stroke. No photo of a real wearer was available.

## What is stored

- **Marks, not the mask.** Marks can be edited later, take 0.4 to 2 KB, and serve every model size. The cost is that a change of the weights above
  changes corrected sketches. A full mask is stored as marks without a gap, and is not segmented.
- **By the digest of the pixels.** A file's name, metadata and lossless format do not matter, so the page and the command share a correction.
- **Each flag replaces its own part.** At first the flags replaced the whole correction, so that a result did not depend on earlier commands.
  A tester (a model) then lost a colleague's strokes on a whole directory with one `--crop`.
- **A full store refuses.** Evicting the oldest correction would silently change a sketch.

## Doubtful outlines

The area of uncertain logits, relative to the garment's, ranks wrong outlines well: about three quarters of the top 64 of 442 photos were wrong
(model-labelled). The limit of 0.4 flags about 1 photo in 9. The finder is certain of a wearer, so a second rule looks for a narrow top in a skin's
color. It found 16 of 30 worn tuning scenes and 3 of 341 flat photos; at a limit of 0.33 the first rule added 10 scenes. A dark hanger on a plain wall passes both.

## Margins

Earlier attempts loosened the test for a picture before the network ran, and lost folded shirts. The picture search runs only once the mask follows a
straight edge, enlarges the picture, and lets the network's certainty decide. Its first limit of 0.8 drew only a print or an invented garment for
25 of 109 rectangles of real fabric. Real garments were at most 0.35, and prints nearly always above 0.5.

| Wrong outlines (IoU below 0.8), on `test` photos | Before | With the search | Of those, without a warning |
|---|---|---|---|
| 120 with a thin, wide or uneven margin | 15 | 2 | 1 |
| 40 with rounded corners | 40 | 0 | 0 |
| 40 between bars | 5 | 1 | 1 |
| 40 cut out on a plain color | 0 | 0 | 0 |
| 105 rectangles of real fabric, also rounded or tilted | 1 | 4 | 3 |

No mask of the 341 unchanged `validation` photos differs. Only the `-v3` generators search, because stored ones keep their pixels. The one-time
training does not search yet.
