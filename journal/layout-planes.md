# Layout planes

## Problem

The color models train on crops, so no network knew where in the garment it was. Of 14 styles with layout marks
(`internal/lab/freehand/layout_styles.go`), a `-v2` partner's generator drew none correctly. Every figure below is one run at 256
pixels, and judgements of sheets are model-labelled.

## Selecting the planes

A generator's U-Net was trained directly on aligned sketches for 1,200 steps. Cells are held-out errors away from the outline.

| Planes | Hem | Shadow | Gradient | Center | Princess | Buttons | Fineliner |
|---|---|---|---|---|---|---|---|
| None | 0.68 | 0.57 | 0.32 | 0.53 | 0.93 | 0.99 | 0.30 |
| Bounding box | 0.36 | 0.37 | 0.08 | 0.48 | 0.87 | 0.86 | 0.31 |
| Plus row and part | 0.38 | 0.18 | 0.08 | 0.44 | 0.35 | 0.89 | 0.31 |
| With x steep at the center | 0.38 | 0.18 | 0.08 | 0.30 | 0.32 | 0.84 | 0.31 |
| Plus depth | 0.24 | 0.18 | 0.08 | 0.30 | 0.33 | 0.83 | 0.32 |
| Plus a vertical wave (used) | 0.27 | 0.19 | 0.08 | 0.31 | 0.35 | 0.47 | 0.31 |

The six planes cost about 13% of a step, and 5 ms per photo. The position in the column added nothing for the hem.

## The teacher

| Change | Effect |
|---|---|
| Six more input channels | Twice the CPU time, probably because 38 channels exclude Winograd's algorithm. A pointwise layer costs about 10%. |
| Sines and cosines of the planes | Round buttons instead of diamonds. Freehand princess seams begin to appear. |
| A freehand pair takes the planes of its own sketch | Pixel error: princess 0.69 to 0.38, buttons 0.62 to 0.43, fineliner unchanged. I had assumed that registration aligns such marks. It aligns only the outline. |
| No edge reward unless the ink follows the photo's edges | Removes invented seams. Correlations per pixel did not separate the styles; those of 5×5 cells do (up to 0.07, against 0.15 or more). |
| No edge reward beyond the darkness of nearby ink | Faint folds no longer turn black. Scores unchanged. |
| Darker targets while the interior lacks ink | Ink ratio: brush 0.85 to 0.94, stipple 0.75 to 0.85, hand-drawn shoes 0.89 to 1.01. A strength of 4 instead of 1.5 made stipple worse. |

The teacher draws all 14 styles, of which 8 were held out; a freehand ground shadow ends up inside the hem. Style distances
without and with the planes and the edge rules: fineliner 0.059 and 0.055, hatch 0.114 and 0.083, wash 0.070 and 0.078, shoes 0.092 and 0.105.

## Through a deposit

With the six planes alone, a partner's generator lost cuffs, gores, a badge and a pocket that its teacher drew. Fitting the head to the partner's
own trunk, or three times the generator's steps, changed the detail error by 0.01, so the deposit was the limit.

| Deposit | Cuffs | Gores | Badge | Pocket | Hem | Fineliner | Shoes |
|---|---|---|---|---|---|---|---|
| Six planes | 0.335 | 0.354 | 0.267 | 0.258 | 0.155 | 0.115 | 0.227 |
| Plus the teacher's sines and cosines | 0.116 | 0.129 | 0.152 | 0.199 | 0.148 | 0.115 | 0.154 |
| Plus more crops where its error is large | 0.117 | 0.125 | 0.152 | 0.151 | 0.129 | 0.103 | 0.160 |

The features add 0.7 KB to a deposit, and 3% to a partner's generator.

## Open: marks that scatter within their own outline

The test styles place marks exactly by the drawn outline. With a further scatter of 2.5 pixels a center line is blurred, and with 8 pixels
lines and buttons are lost.

| Attempt | Center line, 8 pixels | Cost |
|---|---|---|
| None | 0.38 | |
| Fixed planes and three early refinements | 0.32 | An exact center line breaks over prints |
| Move the planes onto the sketch's marks | 0.33 | The planes then reveal where any ink is: fineliner 0.32 to 0.42 |

Neither was kept, and neither restored the buttons. Applying the second only to styles with a layout mark is untried.
