# The owner declares the sides, and the swap detector judges single pairs

**Problem.** Pixels selected a pix2pix layout's photo side. The best rule swapped 1,270 and refused 15,250 of 21,840 deliberately confusing
layouts (bugs/paper-tones-swap-sides.md). Its samples also caused a series of faults with unreadable, renamed and added files.

**Where the declaration is stored.** A file in the data set would serve `dataset check` without a flag, but the migration would have to write to a
directory that may be read-only or unmounted. So it is a record of the home, and `dataset check` takes the same flags. The migration declares the side
of 88e3997's last import if all styles of the layout agree. That keeps working studios running, and also keeps a wrong guess that the detector
misses, so the upgrade step asks for a look at the preview. On real processes, two layouts kept their revisions across the upgrade.

**The detector.** Any comparison with a sample of the style makes one pair's result depend on unrelated pairs. The new rule uses only the pair's
model-size pixels, so it needs no second decoding: rays from the border must meet a thin line in at least 80% of the photo's rows and columns, and in
less than half that share of the sketch's.

The data was 699 photos of clothing-dataset-small (CC0), as taken, cut out on white, and cut out and made pale, with sketches that filters derived
from them. The limits were chosen on this data, and no hand-drawn sketch was tested. Each cell is swapped pairs found / correct pairs skipped, of 699.

| Photos, at 128 pixels | Fineliner | Brush | Hatching | Pencil | Wash | Marker | Painting |
|---|---|---|---|---|---|---|---|
| As taken | 670/0 | 635/0 | 670/0 | 671/0 | 367/0 | 304/0 | 52/0 |
| Cut out | 561/0 | 530/0 | 561/0 | 561/0 | 252/0 | 193/0 | 5/1 |
| Pale | 227/0 | 181/0 | 225/0 | 226/0 | 90/0 | 75/7 | 3/96 |

Reduced to 32 pixels, hatching and tones are almost never found. The check takes 0.2 to 0.3 ms per pair at 128 pixels.

| Rule in a prototype | Wash, as taken | Marker, pale | Painting, pale |
|---|---|---|---|
| 80% and half, with lines from a morphological closing | 440/0 | 68/6 | 3/166 |
| 70% and a difference of 30 points | 587/0 | 133/27 | 4/286 |
| 80%, and half the share of outline or of line energy | 451/0 | 76/83 | 3/207 |

The share of edge energy that a closing removes does not separate the sides: its median was 0.93 for pale photos.

A directory in which most pairs look swapped is skipped whole, which catches the rest of a swapped batch or a wrong declaration. That is the one
result that depends on other pairs, so the sample of a pending import uses only pairs of the last complete one.

**A backdrop as a second cue.** From 128 pixels on, an outline share of 50% suffices if the photo's border is blank and the sketch's is not. The data was 94 validation
photos with three pens, and a fourth set with a sharp shadow over a third of each sketch. The limit was chosen on it.

| Outline share | Swapped, as taken, found of 282 | Correct and cut out with a shadow, skipped of 188 |
|---|---|---|
| Without the cue | 247 | 0 |
| Any | 273 | 188 |
| 30% | 273 | 39 |
| 50%, as implemented | 273 | 14 |
| 65% | 267 | 4 |

It skipped none of the 940 other correct pairs. On 482 further pairs it found 472 instead of 450, and skipped none. It gains nothing for cut-out garments (235 of 282), or
for a swapped sketch with a shadow (10 of 282). Asking again for the sides that a migration declared was not built, because it would stop working studios at their upgrade.

**A shadow is no backdrop.** Most of a scan is blank paper, so the cue now also needs a sketch with less than half of it. The data was 427 validation and test photos with three pens, and shadows over
20 to 45% of the sheet. The limit was chosen on it, and a larger shadow still passes for a backdrop. No rule skipped any of the 3,843 other correct pairs.

| Further condition on the sketch | Swapped, as taken, found of 1,281 | Correct and cut out with a shadow, skipped of 1,281 |
|---|---|---|
| Without the cue | 1,199 | 0 |
| None | 1,253 | 66 |
| Fewer line pixels than the photo | 1,220 | 41 |
| An outline share below 30% | 1,223 | 4 |
| Less than 40% blank | 1,241 | 1 |
| Less than 50% blank, as implemented | 1,251 | 7 |
| Less than 60% blank | 1,253 | 33 |

**File extensions as a third cue.** If a pair's two extensions are the reverse of those of at least 4 times as many pairs, any larger outline share of its photo suffices.
That depends on other pairs, but only on their names. The data was 10 freehand styles on real photos, each with 125 pairs of JPEG photos and PNG sketches, 15 swapped pairs,
and 15 correct ones with a PNG photo and a JPEG sketch. Cut-outs, paintings and shadows were made by filters. The cue applies to no other pair. Before and after, of 150:

| The 30 pairs have | Swapped, found | Correct with reversed extensions, skipped |
|---|---|---|
| Photos as taken | 144, 150 | 0, 0 |
| Cut-out photos | 134, 150 | 0, 1 |
| Paintings | 82, 136 | 54, 107 |
| Scans with a shadow | 56, 145 | 11, 128 |

The last column is the cost. Such a pair is named and can be released, whereas a missed one uses a sketch as a photo. `TestExchangedFileFormatsShowASwappedPair` covers the cue.

**minority/01 stays.** A white garment with dark piping is an outline on paper, and a painting is a filled shape. Each looser rule skipped more correct pairs.
