# A general quality verdict

## Problem

The verdict had one rule for wide stripes and one for even fills, and a partner's generator was compared only with its own
discriminator. Nothing measured a lost hem band or center line.

## First design: means

`internal/gan/fidelity` describes real and generated sketches of 48 photos, each in the frame of its own outline. The loss is the
largest relative difference of a mean feature beyond chance. A profile takes 7 ms. The one-time training applies it to the teacher
and to a generator such as a partner gets, for which a `-v2` model runs one mix locally.

Teachers and partners' generators of 168 pairs were model-labelled from sheets as good, wrong or borderline, and judged on 48 other pairs.
Borderline ones are not counted.

| Set | Wrong, marked | Good, marked |
|---|---|---|
| First version, styles that it was not tuned on | 19 of 27 | 2 of 59 |
| Final version, all 48 styles, tuned on | 57 of 63 | 2 of 127 |
| Final version, 10 new styles | 8 of 14 | 1 of 10 |

The goal of no error is missed. The last set's misses were a zipper and sparse strokes among traced seams, and checks drawn as irregular
blocks. Cuffs and a partly lost ground shadow are missed too. Good styles reach 0.32, so a lower limit would mark them. False marks
were a stipple that had lost 40% of its dots, a halftone and a lattice.

| Change | Effect |
|---|---|
| 21×21 regions with a tolerance of one, instead of 11×11 | A good hem 0.48 to 0.15, a lost center line 0.35 to 0.43 |
| The share of long lines | Lost ruled lines 0.20 to 0.46, lost plaid 0.20 to 0.37. Diagonals need a high floor, or a partner's hatch has 0.48. |
| Contrast relative to the average fill | A lost gradient 0.27 to 0.37 |
| Ignore nearly empty regions, and more standard errors for many regions | Hand-drawn marker shoes 0.62 to 0.31 |
| Regions that include the outline | Finds the cuffs, but marks 13 good generators, whose proportions differ. Dropped. |

## Second design: three tests

Seams of printed garments dominate the means and hide small marks, and one limit for all features wastes the precise ones. Each table now has
its own limits, above the range of 114 good results. The labels are those of 61 teachers, their partners' generators and 59 `-v2` teachers.

| Addition | What it finds that the means missed | Loss of good results, where 1 is the limit |
|---|---|---|
| The lower quartile of the sketches | Lost princess seams and plaid; sparse strokes, by their long lines | Up to 0.92 |
| The ink's range in a window, by region | A faded badge, white buttons on a fill | Up to 0.94 |
| The share of the strongest wave | Checks drawn as irregular blocks | Up to 0.52 |
| Breaks at twice the scale, on the outline | A dashed outline, barely: 1.09 | Up to 0.93, for a crayon's grain |
| The distance of each real patch from the nearest generated one | A zipper at a varying position, which no table sees (0.08 of 0.35) | Up to 0.82 |
| The partner's generator against its teacher | Cuffs: their outlines are the same, so the chance error is small | |

A comparison of 48 pairs of profiles takes about 0.3 seconds, most of it the patch search.

| Failed | Why |
|---|---|
| Quartiles of the ink by region | A hem that is a little narrower scores 0.65, and a fineliner 0.5. A quartile jumps where a mark's edge crosses it. |
| Regions that include the outline, against the teacher | They add nothing to the ink's range. |
| The patch search without the reverse direction | Two samples of one synthetic style scored 1.03, because a few real patches match by chance. |
| A lower limit for patches | It finds two more losses of `-v2` teachers, but marks folds that are 27% fainter. |
| The share of the area near a mark | Prints cover so much that lost specks score 0.23. Its complement, the plain area, gives 1.04. |

### Blind tests

Each set has new styles and photos, two thirds of them freehand, and was labelled from sheets before any score was computed.

| Set | Wrong, marked | Good, marked | Borderline |
|---|---|---|---|
| 32 styles: each teacher and each generator | 11 of 15 | 2 of 38 | 11 |
| The same by style | 7 of 8 | 1 of 17 | 7 |
| 12 more styles through the whole one-time training, after adding the plain area | 3 of 5 | 1 of 7 | 0 |

The goal of no error is missed again. The missed styles had specks, a scalloped line and rings, all among traced seams.

The limits also proved too tight for other samples of the tuning styles. Two of three hand-drawn shoe styles scored 1.08 and 1.09, and with
another seed a stipple scored 1.40. Such teachers do lose inner lines or dots, so the results grade evenly from good to wrong, and dozens of
tests each get a chance to cross a limit. Quartiles by region, which found nothing alone, were removed, and five groups of limits were widened.
The plain area separates nothing near its first limit: lost specks have 1.02 and 1.04 of it, and good styles up to 1.40.

With the final limits, the tuning set has 44 of 49 wrong results marked and none of 115 good ones, and the first blind set 11 of 15 and 1 of 38.
The second loses one of its three marks.

## Third design: the same shapes, and a paired search

On 52 styles of real photos, the second design marked 10 of 18 wrong ones. It missed specks, confetti, flicks, rings, studs, snaps, a scalloped
line and topstitching, all among traced seams. With 70 pairs it marked a marker at 1.61 for "too little contrast at the top", although
another sample of that style scored 0.45.

**Each photo is now warped into the shape of its drawing before it is drawn.** A freehand garment is smaller and more bent than its photo, which
biased every table. That marker's largest loss fell to 0.69. The partner's generator no longer needs a comparison with its teacher.

The table gives the AUC between 10 wrong styles with small marks and 45 good results, for the best of many aggregations, so each is optimistic.

| Search for lost marks | AUC |
|---|---|
| Compare only where the photo is plain | Useless: displaced seams lie there too. Hand-drawn shoes lose more than lost rings do. |
| Distance within which half of the sketches have a patch, instead of the nearest of all; raw pixels | 0.57 |
| The same with the earlier features | 0.88 |
| With a second, wider window | 0.91 |
| With breaks, other weights, and a tolerance for the gain | 0.92 at most. The highest good styles are strong patterns that differ a little. |
| **Search only the patches that the pair's own sketch lacks** | 0.998 |

That search finds everything that the quartiles did, so they were removed. The limit was set on those styles: 17 of 18 wrong ones exceeded 0.085
and none of the good ones. A gain of 1.2 instead of 1.12 then accepted folds that are 27% fainter, with a limit of 0.075.
The verdict takes about 7 CPU-seconds, of which the warps add 1.8 and the two searches 1.2.

### Blind test

36 new styles on other photos were written and model-labelled from sheets after the rule was fixed, and before any score was computed.

| Label | Marked | Losses |
|---|---|---|
| Wrong | 10 of 12 | Missed: eyelets at the hem 0.98, sparse large blots 0.74 |
| Good | 1 of 19 | A hairline at 1.07, for "too little plain area". The next has 0.98. |
| Borderline | 2 of 5 | |

The goal of no error is missed. Afterwards the plain area's table was removed, which decided no other result in either set; no limit changed.

A retrained tuning style with a black hem and faint seams, labelled good at first, scored 1.16 and 1.27 instead of 0.84. It loses many seams, and
results near the limit vary that much between runs.

### The requester's crops

A color base holds out two photos, and a ruled style hatches only shadows. Its pattern loss thus depended on the requester: 0.00 to 0.35 over
4 requesters and 12 cohorts, and 5 of the peak's mixes exceeded the limit of 0.45. With crops from all samples it is at most 0.15.

### Small data sets

With 70 procedural pairs per style, two of ten styles were marked, and so half of the peak's mixes. The sketches were no worse than those of
`-v2` (style distance of the teachers 0.073 against 0.075, on another sample). One was the marker above. The other was a brush whose outline is
thicker on dark backdrops, which counted as two hands at a separation of 6.2. One hand forms groups up to 7.9 apart, so the mark now needs 8.
That brush still scores 1.03 for its lost folds.

### Making the wrong styles right

Taking 90% of the tone loss's gradient from a second draw, only where the photo is plain and with twice the critic's weight, gave the teacher a
few specks and dashes. Partners lost them again, and a fineliner lost its seams. The critic sees no photo, so seams satisfy its demand for marks.

The verdict of a gray model is still the older one, by the error of the embeddings.

## Bold ink, and a further blind test

With the teachers of [seams-as-lines.md](seams-as-lines.md), 40 tuning styles had three wrong ones below the limit: eyelets at the hem (0.98), sparse large
blots (0.77) and faint topstitching (0.83). A ribbed hem with lighter ribs (1.24) and fainter snaps (1.09) are marked, and are borderline.

| Addition | Effect |
|---|---|
| **The fourth power of the ink in 3×3 regions** | Eyelets lack 0.44 and blots 0.38, and good styles up to 0.22. The limit is 0.3. |
| The same in 1 or 7×7 regions, or after a wider blur | A brush or a marker comes as near to the wrong styles. Dropped. |
| The search for marks in reverse, for invented ones | An invented texture has 0.89, and a good hairline 0.95. Dropped. |

32 new styles on other photos were written before the rule, and model-labelled from sheets before any score was computed.

| Label | Marked | Losses |
|---|---|---|
| Wrong | 6 of 10 | Missed: two styles that lose most folds (0.86, 0.67), patches drawn as a woven texture (0.74), and specks among dark seams (0.63) |
| Good | 0 of 16 | Up to 0.72 |
| Borderline | 1 of 6 | |

The goal is missed again, and the bold ink decided none of these results. The good styles of the real-photo peak reach 0.84, so a lower limit would find
one more at most. The reverse search was tried after this test, and nothing else was changed for it. The wider margin for exact thin lines, which came
later, changes no result here. The two styles that lost their folds were then [fixed](seams-as-lines.md#folds), and are rightly unmarked.

## Armpits

Well-drawn even fills on drawn shirts scored up to 1.06, for "too little contrast inside the garment" at a side. The hull closes gaps of 6% of the image, so the tip of an armpit lay in its interior,
where a generator's rounder tip counted as a lost mark. The interior is now also limited by the photo's mask, in the drawing's shape. No limit changed.

On 68 trainings, the six fills that had 0.84 to 1.06 for that reason now have 0.65 to 0.84, and no style became poor. Of the 10 other results above 1, nine stay so. The tenth, a hem band
with a soft edge from a shortened training, fell from 1.54 to 0.94, because its narrow ends left the interior. Dilating the mask by a pixel closed narrow slits and made a new false mark.

This was no blind test. Plain outlines, which a tester also saw marked, had at most 0.58 in 9 full trainings before the change. A wavy line that is drawn as a zigzag has 0.98, and is still missed.

## Fourth design: templates

52 new styles on real photos, with about 155 pairs each, were model-labelled from sheets before any score was seen. The third design marked 16 of 20 wrong ones and 1 of 28 good
ones. It missed topstitching, rings, a wavy hem line and gray blots, all among traced seams. The patch features are energies by direction, and a tangle of seams has those of any mark.

A mark differs from seams by repeating its shape. `templates.go` takes 96 windows in which drawings differ from their sketches, and matches each by normalized correlation in 24 pairs. Twice, it keeps
the best and replaces each by the mean of its matches, in which the crossing seams cancel. The other 24 pairs then give the gap: the variance that a template explains in the median
drawing, less that in the median sketch. The second design's search in raw pixels had neither the paired proposals nor the averaging.

| Step, on those 52 styles and three of people's shoes | Effect on the gap |
|---|---|
| Windows of 9 and 15 pixels at size 128 | Rings have 0.47, and good styles up to 0.3 |
| Replace the outline by the interior's mean, and add 13 pixels at size 256 | Topstitching 0.33, a zipper 0.36, the hem line 0.43 |
| The exact outside of a closed outline, and a floor of 0.45 under the sketches' share | An even fill had 0.73 from the remains of its outline in slits, and now passes |
| Drop the window of 15 | It found nothing more, and gave a well-drawn cross-hatch 0.41 |
| Omit straight templates | People's shoes fall from up to 1.2 times the limit to 0.55. Their teachers do smudge inner lines, so this is a choice: it would mark most hand-drawn styles. |

Templates find nearly all that the patch search found, so its limit rose from 0.075 to 0.09. Good styles had reached 0.95 of the old one. The false mark, a cross-hatch with too little
"regular pattern", remains. Enlarged, its teacher has faint streaks where the phase jumps, so no limit was changed for it.

### Blind test

24 more styles on other photos were written during the tuning, and labelled after the rule was fixed and before any score was seen. Their wrong ones were meant to be hard: all have marks among seams.

| Label | Third design | With templates | Missed |
|---|---|---|---|
| Wrong | 3 of 9 marked | 7 of 9 | Gray blots 0.91, and topstitching along a bent outline 0.73 |
| Good | 0 of 15 | 0 of 15, up to 0.89 | |

The ten styles of the real-photo peak, and a tester's outline and two fills on drawn shirts, have at most 0.78. The goal of no error is still missed: blots have no repeated shape, and a template does not rotate.

### At 128 pixels

That test was at 256 pixels, and missed a fault at 128. There the narrow window's blur was halved to 0.4, saw the checkerboard of a partner's generator, and marked two well-drawn cross-hatches (1.19 and 1.01). With 0.6, they
have 0.53 and 0.69, and 6 of 7 styles that lose marks among seams are marked, where the other tests mark none. These results are tuned on, and labelled after their scores were seen. Topstitching of one pixel is missed at this size.
The patch search marks a fineliner at 1.13, whose partners do get a dotted outline.

**Cost.** Each of the two comparisons of a one-time training takes 0.2 to 0.7 CPU-seconds more, on a loaded machine, of about 50 for the training. A requester does none of this work.
Stored verdicts stay until their styles are trained again.

### Cross-hatches

Another developer (a model) found that the peak's hatch scored 0.52 to 1.05 by seed, and was marked in 4 of about 150 partners' generators. The template was a crossing, which a partner draws a little differently. But a partner
draws it everywhere: the median sketch has 250 or more windows that correlate above 0.6, and those of 9 styles that lose a mark have at most 71. From 120, a template no longer counts. Other tests find lost patterns.

With three seeds, the hatch's partners fell from 0.76 to 0.88 to at most 0.59, and its teachers stay at up to 0.81. The seven marked styles of the blind test, trained again, stay marked. The 150 runs were not repeated.

### Marks that are present but inexact

A pocket with slightly round corners [was marked](bugs/pocket-marked-poor.md). The search compared each sketch's best match anywhere, and discarded the pairing. The table has median correlations
of the strongest templates at size 256. "Near" is within 8 pixels of the drawing's match, in the half of the pairs whose drawings match best.

| Style | Drawings | Sketches, anywhere | Sketches, near |
|---|---|---|---|
| The pocket: 4 seeds, teacher and partner | 0.87 to 0.97 | 0.72 to 0.85 | 0.79 to 0.90 |
| Six lost marks: squares, crosses, arcs, diamonds, bars and a zigzag | 0.87 to 0.98 | 0.57 to 0.81 | 0.14 to 0.55 |
| A partner's lost stitches at the hem | 0.87 | 0.63 | 0.62 |

A template that is matched near by 0.7 no longer counts. The pocket's largest loss fell from 1.30 to 0.53. A distance of 13 pixels separates less. Taking the larger of both matches as the
sketches' share would have left the pocket above the limit, and a higher limit would have lost the stitches, which have 1.10.

The blind test's nine wrong styles were trained again: the seven marked ones stay marked, and the patch search now marks the gray blots at 1.03. The threshold was chosen on them, so that is no blind
test. Of four tuning styles with marks at fixed positions, which were scored afterwards, the three wrong ones keep their losses. The borderline one, a zipper, falls from 1.11 to 0.68.

### Second blind test

A tester (a model) wrote 16 new styles after the last changes of the training and the verdict, and aimed them at those changes: hatches with a second direction, lattices of marks, horizontal seams and bold lines with grain.
Each had about 140 pairs of real photos, and was trained once through real agents at 256 pixels. A partner's sketches of three other photos were model-labelled before any verdict was read. The same pairs were then trained with c7530d31,
which lacks those changes. Its sketches were labelled after its verdicts were seen.

| Label | Marked | With c7530d31 | Errors |
|---|---|---|---|
| Wrong | 4 of 6 | 5 of 7 | Both miss a style that loses most of its faint seams, and one that traces only the collar, whose partners also trace prints. |
| Good | 1 of 8 | 2 of 7 | Both mark a steep hatch that is crossed at the bottom, at 1.04 and 1.05. c7530d31 also marks a cross-hatch with diamonds. |
| Borderline: the lines are right, and their grain is lost | 0 of 2 | 0 of 2 | |

A vertical hatch that is crossed at one side now gets its second direction, and so moved from wrong to good. No label became worse, so every change stays, and no limit was changed for this test.
The changes for horizontal seams and markers showed no effect on these styles. With the first blind test, the verdict marked 11 of 15 wrong styles and 1 of 23 good ones.
