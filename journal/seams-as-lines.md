# A teacher's seams, thin marks and local hatches

## Problem

A4 renderings of new photos showed faults that the style distance had ranked as ordinary. A fineliner's seams were dots and smudges, a style with a
black hem lost its seams, and dark cuffs made gray seams too dark. Raglan seams were lost, and a ribbed hem became a gray band.

Figures are style distances of teachers at 256 pixels, one run each on 168 freehand pairs of real photos, so differences under 0.015 are noise.
Judgements of sheets are model-labelled. All changes apply to the `-v3` models only.

## The edge reward

I expected the critic to be at fault, and began there. The cause was the reward's weight. It fell with the share of ink inside the outline, so a
fineliner had 0.57 where a felt pen had 2.3. The test for tracing also correlated single pixels, which a hem band or a wash dominates.

| Change | Effect |
|---|---|
| Where no drawn line is near, limit the reward at the batch's median line | Cuffs 0.092 to 0.085. Too little. |
| **Limit it at that median everywhere** | Cuffs 0.047. The nearby cuff or outline had been the limit. |
| **One weight for every style that traces** (2.3 here, finally 1.9) | Fineliner 0.121 to 0.063 |
| **Decide by the correlation in cells, not in pixels** (run with the rows above) | Hem 0.118 to 0.048 |
| Subtract each garment's wash before that test | It finds a wash, but loses a marker and the hem. Dropped. |
| **Take the larger correlation of the ink and of the ink minus its opening** | All 22 tracing styles measure 0.39 or more. Of 16 others, a hatching ballpoint has 0.38 and the rest up to 0.33. |
| **End the penalty beside a line at the wash's tone** | Wash 0.044 to 0.057, but without white halos |
| **Raise the weight for styles with much ink** | Wash 0.057 to 0.042 with an exponent of 0.7. The root is used. |
| **35% of the weight if the style has a hatch** | Ruled 0.078 to 0.062, and 0.052 on 70 pairs. The full weight erased its lines. |
| **Lower the reward while the teacher draws too much ink** | The fineliner's ink falls from 1.19 to 1.13 of the true one. |

The first two rows and the hem's were run with the position critic below, which changes a fineliner by 0.001 at the weight of 2.3.
A partner's fineliner went from 0.167 to 0.043, and a hairline from 0.177 to 0.066.

## Thin marks

A raglan seam at a fixed position of the bounding box was lost, although the layout planes determine it.

| Change | Effect |
|---|---|
| A critic that sees the position in the garment, with the real crop moved to match | No raglan seam, eyelets, lacing or scallops. A teacher gets half of its ribs (0.065 to 0.053), and its partners lose them. Dropped. |
| With it, 2.5 times the critic's weight | No seam, and an aligned style's seams become invented texture. Dropped. |
| With it, the wide tone loss | No seam. Dropped. |
| **Add the moving average of the error at each position to the gradient** | The seam appears, also for partners: 0.059 to 0.046. A gain of 20 instead of 6 blurs the other seams (0.072). |

The first version memorized a logo of one drawing among 32 for 3 of 6 seeds, because its cells were smaller than a block of pixels and so held
single drawings. With cells of 4 pixels and a dead zone of 0.1, it is 1 of 12, as without this loss. That one shows that the clipping of
[leakage.md](leakage.md) is no guarantee at 32 pairs.

A raglan seam at a fixed distance in pixels is still lost, because no input gives the garment's size. The verdict marks it.

## Local hatches

The search for periodic patterns looked only at the center of each image. It now takes the garments' tops or bottoms if their peak is above 5 and
twice as prominent: a ribbed hem has 15.8 there and 2.5 at the center. The hem went from 0.065 to 0.046, and a hatched yoke from 0.103 to 0.058.
Partners keep both, with lighter ribs. A narrow ribbed neck and a zipper's teeth are still gray, and a fringe outside the garment is lost.

## Thin pens

The synthetic flats have seams of half a pixel at 256 pixels, buttons of 4.5 and dashes of 2. Their teacher draws all of them, and
[the vectorizer](vectorizer.md#pens) now gives black lines, closed buttons and separate dashes. A partner's generator breaks the buttons and loses
most dashes, and the verdict does not mark that.

The same networks at 512 pixels, in one process on 200 pairs, gave a partner closed buttons and separate dashes in 3 of 3 new photos. The teacher took
40 CPU-seconds, the deposit 24, and the vectorizer 84 ms. No such model was added, because of what its selection needs:

- A style's size is selected from the files' headers, before any sketch is decoded and a pen could be measured. Otherwise nearly every studio would get it.
- A mix has one size. A style of 512 pixels would need a second training and a second deposit for each partner of 256.
- Its pairs and samples take four times the memory.

## Folds

The new test for tracing added a fault, which only a sheet of other photos showed. I had set its threshold from one sample per style. A brush measured 0.33
there, and 0.35 to 0.43 elsewhere. It then got the reward for lines, drew thin edges instead of its folds, and was not marked.

| Change | A partner's brush through `draw` |
|---|---|
| The first teacher | 0.132, with few folds |
| The test for tracing above | 0.150 to 0.166 |
| Require 0.12 more correlation of wide strokes | 0.129, with few folds again, and marked at 1.10. Dropped. |
| **Reward the photo's dark valleys instead of its edges** | 0.056 |

A style gets that reward if its strokes are wide, and follow the valleys at least about as well as the edges. That selects 9 of about 100 freehand styles, and all
9 improve for partners, from 0.101 to 0.053 on average. A marker and the shoes' marker draw the same bytes as before. A weight of 0.6 instead of 1.5 gave half of
the gain. A line at the waist among folds became more broken.

The filter is the one that drew most of these styles' folds, so real drawings will gain less. It was not tried at 128 pixels.

## Open

A brush in the valleys and a fineliner on the edges draw in different positions, so their blends are more fragmented than either. White lines on a dark fill
become dots, for which a negative reward is untried.
