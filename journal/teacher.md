# The one-time stage for real photos

## Problem

The released models turned real photos into speckle. Freehand sketches lie about 4.5% of the image away from their photos, so
a loss per pixel prefers blank paper. A PyTorch prototype registered the photos and trained a private teacher, but kept the folds
of beds and floors, and lost hatches. Cells below are style distances (`sketchmix freehand score`) from one seed, so differences
under 0.015 are noise. "Shoes" is QMUL Shoe-V2 with three synthetic pens. The tuning styles were those pens, fineliner, brush and
hatch, and the aligned ruled and stipple. docs/real-photos.md has the final figures.

## Finding the garment

A finder trained on each studio's own hulls was the first plan. It was not built: its labels are only as good as the
registration, which needs a mask to begin with, and 128 pairs show few backdrops. A public finder ships instead. Until 178d49d a studio
adapted it if its sketches disagreed with the masks, which [harmed both data sets that triggered it](bugs/adapted-finder.md).

The public finder's labels are model-labelled: a color threshold accepts 2,281 of 3,781 photos, the easy ones. Recoloring and
compositing make them hard. By eye, about 78 of 84 held-out photos get a right mask, including photos that the threshold rejects.

| Training | Overlap with the held-out labels | Seen |
|---|---|---|
| 30,000 steps | 0.967 | The white backdrop between a sandal's straps was taken for garment. The cause was probably the white panels in the composites. |
| 40,000 steps, with garments cut into straps | 0.970 | That sandal is right. |

The overlap cannot go much higher, because the finder is right where the labels cut a shadow out of a shirt.

## The alignment test

| Statistic at 16 and 32 pixels | Freehand | Aligned |
|---|---|---|
| Gain in the correlation of edges and ink by registration | 0.16 to 0.37 | Up to 1.00: a halo or a double line looks displaced |
| Ink variance that the distance from the outline explains, before over after registration | 0.39 to 0.75 | 0.61 or more |

The second is used. Its ranges still overlap at small sizes, where the threshold of 0.55 never registered an aligned style and
misses most freehand ones at 16 pixels. At 128 pixels, with the finder's masks, freehand styles measured 0.22 to 0.48.

## Registration

Correlation of fine lines with the true aligned sketch, inside the garment, for brush and fineliner:

| Variant | Correlation |
|---|---|
| Outline only | 0.13, 0.02 |
| Refined against the photo's edges | 0.19, 0.11 |
| Refined against an ideal sketch, 9×9 grid | 0.42, 0.23 |
| The same, 17×17 grid (used, with the teacher's sketch) | 0.57, 0.31 |
| Plus exhaustive block matching within 7 pixels | 0.58, 0.32 |

I expected gradient ascent to stick to the wrong one of several parallel lines. Block matching shows that it rarely does, and
was deleted. Two mistakes blurred the outline: matching the hull's edge, which is the outer side of the stroke, and matching
all ink at 64 pixels, which drags dense interior lines onto the outline. The first pass now matches regions only.

## The teacher

Each row is one change, against the run before it.

| Change | Effect |
|---|---|
| Warp the sketch for the tone loss alone, not the photo; the critic sees sketches as drawn | Fineliner 0.086 to 0.059. The generator now trains on the photos that it will draw. |
| Reward ink on the photo's edges | Fineliner 0.111 to 0.086; collars and prints appear instead of invented texture |
| Amplify the registered sketch's own lines instead | 0.111 to 0.105, with more gray. Dropped. |
| Scale that reward by the style's interior ink | Hatch at 256 pixels 0.30 to 0.11, with a smaller blur and more steps. The full reward tore the hatch. |
| Shift the critic's input at random, and double the learning rates | Fineliner 0.071 to 0.049, with fewer beaded lines. The rates alone gave 0.064 to 0.052. |
| Add an unblurred error | Fineliner 0.049 to 0.035, shoes unchanged |
| Noise and a learned tile | Stipple 0.31 to 0.19, fineliner unchanged |
| Start the tile from the peaks of the sketches' spectrum | Nothing by itself: ruled 0.128 to 0.122 |
| The freehand loss for aligned pairs too: more blur, more critic | Ruled 0.132 to 0.058 with straight lines, stipple 0.26 to 0.05. I had assumed that aligned pairs could afford a sharp loss, but a texture's phase is never aligned. |
| A loss on the mean ink of 16×16 blocks | Brush 0.065 to 0.094, shoes 0.091 to 0.125. Dropped. |
| At 256 pixels, twice the blur | Brush 0.169 to 0.090, with fewer steps |
| There, 96-pixel crops and a deeper critic | No gain at 1.5 times the cost |
| There, blocks of 4×4 pixels | Brush 0.160, shoes 0.137 against 0.104 |

The quality verdict first compared the teacher with sketches as drawn, and flagged good thin-pen styles at 256 pixels (0.72 to
0.74, limit 0.70). It now matches each sketch's position and proportions first.

## The rounds at 256 pixels

Batches of 2 crops of 64 pixels scored like batches of 3 or 4 (garments 0.11, shoes 0.10) at about half the cost. Crops of
48 pixels were worse on garments (0.13).

## Faults that appeared only through real agents

The first complete run scored 0.20 on garments, against 0.11 in one process.

| Cause | Fix | Effect |
|---|---|---|
| A blend with 1% of a brush turned gray hatch lines black | A layer's reach shrinks with its weight | Hatch 0.28 to 0.20 and shoes' pencil 0.26 to 0.10, with other changes. In one process 1% now scores like 0%. |
| Cubic enlargement to the photo's size faded thin lines | Sharpen before interpolating | Fineliner 0.17 to 0.12 |
| The critic's weight followed the style's variance. It was too low to set a hatch's period, and so high for fineliner that 2 of 3 generators drew mere texture. | One weight for the color models | Hatch 0.17 to 0.13; no collapse in 7 runs. Fading the critic in did not prevent the collapse. |

The prototype's scorer then gave these margins, style distances and gray shares at 256 pixels, in one run each: shoes 0.082,
0.108, 0.008, and the prototype's garment pairs 0.269, 0.125, 0.017. The
fineliner of `sketchmix freehand pairs` scored 0.37 with a gray fill; [patterns.md](patterns.md) has the cause.

At 128 pixels, before the last tuning and in one process, 11 aligned styles had 0.96 to 1.06 times the pixel error of their own
teachers, but 1.8 to 3.7 times the style distance (0.05 to 0.11).

## Small data sets

On 100 freehand pairs of real photos at 256 pixels, in three styles, teachers of 3,000 and 9,000 steps had style distances of 0.098 and
0.099, and took 31 and 77 CPU-seconds. So a run takes at most 30 steps per pair. Aligned plain outlines still gain from more steps; see
[patterns.md](patterns.md).

## The schedule of the `-v3` teachers

An update with the same pairs had lowered the style distance from 0.079 to 0.063 in [three styles](lazy-import.md), so I expected a restart to help
in general. These are single runs at 256 pixels on 168 pairs, with 4,650 steps unless stated.

| Schedule | Style distance of 8 styles | Of fineliner alone | Of 8 others | CPU-seconds |
|---|---|---|---|---|
| Uniform crops | 0.088 | 0.121 | 0.091 | 65 |
| Then an update of 1,000 steps | 0.081 | 0.043 | | 84 |
| A new critic and a new rate schedule for the last 22% | 0.089 | 0.077 | | 64 |
| **Two thirds of the steps, and up to 3 retries for a crop of the backdrop** | 0.090 | 0.120 | 0.090 | 47 |
| That, with weight decay in the critic | 0.087 | 0.104 | | 48 |
| That, with 1.7 times the adversarial weight | 0.078 | 0.063 | 0.089 | 47 |

The restart repairs one style, whose dense lines had turned gray, and makes the other seven worse by 0.004 to 0.007 on average. The stronger critic draws
lines there too, but invents some, and raises the pixel error. The cause was a weak reward for edges, so neither was adopted. The shorter run has a margin
that is lower by 0.002, and by 0.005 to 0.009 for pockets and shoes. At 128 pixels few crops miss the garment, so the steps stay.

## Exact thin lines

A style of clean vector outlines was marked poor, at 1.06 to 1.29. Its partners' lines had slightly rounded corners, and the search for marks compared them with
drawings that repeat each other to within 0.1%, where freehand ones differ by 3% to 14%. That distance now counts as at least 8%, which gives 0.54 to 0.81 for four seeds.
At 6%, one of them was still poor.

Improving the generator failed. Three times its steps gave 0.90. Centering 70% of its crops on the outline gave 0.95 from 1.06, but nothing in a cohort of six or in eight
other styles. Its critic's weight, the blank paper loss and interpolated warps of the samples changed the loss by 0.05 or less.
