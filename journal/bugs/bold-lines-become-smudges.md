# Curves drew bold, dense lines as gray smudges

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** In a style of bold, grainy black lines, enlarged PNG files had thin lines on a soft gray tone where the model's pixels have bold lines on paper. A marker at 128 pixels had them too.

**Cause.** `traceFaithfully` preferred the attempt with `keepsTones`. A gray region has the mean ink of the merged lines, so it has fewer wrong marks and less distortion than fills and strokes.

**Fix.** `blursBoldLines` rejects that attempt if most of the ink is black, and wide gray regions cover lines on paper. The sketch keeps its first attempt, or becomes tones only if that one is unfaithful.

| Of 40 real photos | 2f407166 | Before | After |
|---|---|---|---|
| Dry brush, PNG files in which wide gray regions are over 3% of the ink | 2 | 21 | 2 |
| Marker at 128 pixels, the same | 11 | 20 | 14 |
| Dry brush, SVG files that pass the checks of editability | 36 | 37 | 36 |
| Marker at 128 pixels, the same | 8 | 26 | 15 |

Of 912 sketches of other styles and blends, 2 changed. None of the 200 held-out ones did, and 186 still pass. The limits were chosen with all of these sketches in view.

**Failed.** Rejecting the attempt only after a faithful first one left all of the marker's smudges. Without the condition of paper, a halftone on dark gray became a black blot.
The blurred area alone does not separate them from a pencil's blends, which need their tones. None of 24 drawn tangles of bold lines showed the bug.

**Cost.** Eleven more of the marker's SVG files have tones and no strokes: 25, against 32 in 2f407166. A dry brush's densest lines merge into black fills, as they did there.

**Open (freehand-curves).** A blend with less black, such as a brush with a stipple, can still have soft gray beside its lines.

**Test.** `TestBoldDenseLinesDoNotBecomeGrayRegions`, on two sketches that trained generators drew of photos from Alexey Grigorev's clothing-dataset-small (CC0).
