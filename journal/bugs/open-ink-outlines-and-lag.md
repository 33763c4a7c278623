# Open: too much ink, blends near the own style (K5) and wrong outlines (files/05)

Independent testers (models) found these. A developer (a model) made the attempts below, and kept none.

## 1.3 times the ink of people's sketches

The tester's set was not available. These teachers have 256 pairs of QMUL Shoe-V2, or about 155 procedural freehand ones. Each value is relative to the drawings, on 48 test pairs.

| Style | Ink | Length of the outline | Ink per length of the outline | Ink per area inside | Ink in the drawing's shape |
|---|---|---|---|---|---|
| People's shoes, three pens | 0.98 to 1.03 | 0.99 to 1.04 | 0.96 to 1.14 | 0.75 to 0.78 | 0.84 to 0.89 |
| The fine pen, drawn at 60 to 90% of the size | 1.51 | 1.42 | 1.02 | 0.64 | 0.95 |
| Freehand seams, three pens | 1.51 to 1.67 | 1.08 to 1.11 | 1.00 to 1.22 | 1.10 to 1.50 | 1.18 to 1.27 |
| The same, with lighter targets while the teacher has too much ink | 1.50 to 1.66 | The same | 1.02 to 1.22 | 1.09 to 1.46 | 1.18 to 1.26 |

So people who draw smaller than the photo explain such a ratio: the sketch has the photo's size and their pen. Scaling the ink down would thin that pen, and their inner lines are already too few.
That is the likely cause, because the research on freehand sketches found its independent set much further from its photos until their boxes were matched.

Freehand seams do get about a fifth too much. Those drawings omit 30% of the details at random, and the teacher traces them all. Making `compensateTargets` symmetric changed nothing.

## K5

Three times the teacher's steps, on six new styles at 16 pixels with 2,000 pairs, in six mixes of two:

| Own share | Blend error | With three times the steps | At 0.5 or more |
|---|---|---|---|
| 0.7 | 0.18 to 0.26 | 0.17 to 0.26 | 0 and 0 |
| 0.9 | 0.36 to 0.75 | 0.34 to 0.70 | 4 and 3 |

That is 8% less error for three times the longest stage. All twelve blends pass by `tolerant_error`, with at most 0.30. A wider teacher would need a new model name.

## files/05

The mean of the finder's logits for a photo and its mirror image changes 17 of 372 `test` photos by over 5% of the mask. Of the 20 that change most, 3 became better and about 5 worse (model-labelled),
at twice the finder's time. Most of them have a shadow or a reflection inside the outline, which both views agree on. They need a finder that is trained on such masks.

Two later attempts added the logits of further passes, on the same photos at 128 pixels. The 24 that change most were viewed (model-labelled).

| Further passes | Change by over 5% | Of the 24 |
|---|---|---|
| The backdrop's colors from all pixels over 6 away from the first mask | 17 | About 3 are better and 8 worse |
| That, and the photo reduced to 81% in a padding | 116 | Nearly all are worse: the padding hides the backdrop's colors |

## sparse-trunk

The set-up is that of leads-of-the-state-machine.md. Each cell has the final relative error of the descent, and of a sum of random changes.

| The member's residual | 0.16 bit per weight | 0.3 | 0.5 | 1 |
|---|---|---|---|---|
| As it is | 6.7, 0.29 | 5.6, 0.20 | 1.1, 0.13 | 0, 0.07 |
| Cleared for each weight whose new change opposes it | 7.9, 0.81 | 8.7, 0.69 | 1.7, 0.60 | 0, 0.42 |
| Without its component against the whole change | 6.7, 0.30 | 5.6, 0.20 | 1.1, 0.13 | 0, 0.07 |
| Added to the weights from which the member trains | 0.67, 0.29 | 0, 0.20 | 0, 0.13 | 0, 0.07 |

Only the last helps, and it loses nothing. But a trainer would no longer start from the committed version, which changes what external trainers are told.
It is now built: see sparse-trunk.md.
