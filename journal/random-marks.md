# Hatches and sparse marks of the teachers

## Problem

The verdict marked three of the ten styles of the real-photo peak, and so 182 of its 300 mixes. Sheets showed that it was right about two: the
ruled style had lost most of its lines, and the stipple had no dots where the garment is light. Both have one cause. A squared loss prefers blank
paper to a mark in another position, and the critic, which sees no photo, accepts blank paper.

Figures are style distances from the true sketches at 256 pixels, of one run each on 168 pairs. Judgements of sheets are model-labelled.

## Options

| Change | Ruled | Stipple | Fineliner | Sheets |
|---|---|---|---|---|
| None | 0.087 | 0.077 | 0.052 | |
| Take three quarters of the gradient from a second draw | 0.082 | 0.073 | 0.070 | Seams become texture. Dropped. |
| A second tone loss under a blur of 8 pixels, weight 3 | | 0.072 | 0.073 | |
| The same with weight 12 | | 0.087 | 0.182 | Dots everywhere, but gray, and a gray fineliner |
| **Move weight from the narrow to the wide loss, if the style traces no seams** | | 0.070 | | Dots (0.258 to 0.133) and contours (0.181 to 0.142) appear |
| **Filter a wide freehand hatch's frequency out of the residuals** (run with the third row) | 0.057 | | | Lines in one band of the tile, seams in another |
| Move harmonics onto multiples of the fundamental | | | | No change by itself; kept for a fixed tile |
| **Keep the tile fixed if it holds a hatch** | 0.054 | 0.106 if fixed | | Whole lines |

- The wide loss gave a charcoal fill a dark speck in every period of the tile, so it also requires mostly blank paper.
- I expected the tile's harmonics to cause the bands. Training did, because the critic wants both lines and seams.
- A steep hatch still had defects: its fundamental lies between two frequencies, and faint aliases were more prominent. Peaks are now ordered by
  power. The sheets of two hatches became clean, although their distances rose (0.110 to 0.148, 0.069 to 0.072), as did that of pinstripes
  (0.042 to 0.062).
- On a gouache fill, a trained tile repeated one fold in every period. The tile of a filled style is now fixed too, which raised the distances of
  three other such styles by 0.004 on average.

## Gray teachers

In the blends of `peak.json` with the styles of seed 11, the diagonal hatch had up to two thirds of the own style's distance as its error.

| Change | Of the 125 blends with an own share above 0.42, those that fail |
|---|---|
| None | 9 |
| 2.5 times the teacher's steps | 8 |
| Start the teacher's planes from the sketches' spectrum | 19 |
| Take only a local maximum of a spectrum as a hatch's frequency | 7 |
| Both | 5 |
| **And take that spectrum only inside the outline** | 4 |

The third row showed the cause of both: a garment of 8 pixels spreads a peak over three frequencies, and the lowest was taken. A teacher that
starts without its hatch ties the lines to the outline; its deposit then describes no random strokes, and partners lose two thirds of the hatch.
In three of the remaining four blends, a second true rendering of the own style has an error of 0.49 or more.

Of all 300 blends, 296 pass with seeds 7 and 11, and 295 with seed 5, on which nothing was tuned.

## Open

Patterns with a period above 24 pixels, such as checks, dashed outlines, sparse strokes among seams, and small white marks on a fill are
still lost. The deposit's selection of crops might teach the last, but its state would have to enter the checkpoint.

## Seams of a thick freehand pen

The third verdict marked the marker of the real-photo peak, at 1.03. Sheets showed that it was right: seams and prints were smudges. Only thin pens
had the narrow edge reward. Cells are of the partners' generators, one run each.

| Reward for a thick pen that traces | Marker's loss | Felt pen's style distance |
|---|---|---|
| Wide | 1.02 | 0.125 |
| Narrow, with the thin pens' factor of 3 | 0.81 | 0.084 |
| And full from a correlation of 0.42 | 0.84 | |
| **And a factor of 6** | 0.55 | 0.033 |

The felt pen is from the blind set, and the figures in docs/method.md predate this change. A crayon improves from 0.094 to 0.078. A brush
that draws folds and the marker of the shoes are unchanged. Dark cuffs pass for a thick pen, and their faint seams become too dark (0.060 to
0.094). [seams-as-lines.md](seams-as-lines.md) has the later reward, which replaced these factors.
