# Half a share of a dense cross-hatch became dots

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** An even blend of a fineliner and a dark cross-hatch with a period of 8 or 12 pixels drew a grid of dots at 256 pixels. From the same generator, 2f407166 drew lines. A single direction stays lines.

**Cause.** The transport moves ink toward darker neighbors, and the crossings have the darkest. The release's [oscillating solver](../blends-with-fills.md) did not converge there.

**Fix.** At 256 pixels a cross-hatch is cross-faded like a fill, in Go and in Python. It is where a sketch encloses small cells of paper of a similar area, if they cover at least one square of 25 pixels.

| Even blends of trained styles with a fineliner, on 33 real photos | Sketches that changed |
|---|---|
| Three full cross-hatches | All. Those that were viewed have lines instead of dots, also as curves. |
| Two hatches that are crossed in one part | 31 each |
| A light cross-hatch; stripes with two inner outlines; the peak's ruled style | 8; 3; 2 |
| The peak's other eight styles, with its woodcut and wash | 0 |
| Ten more styles, mixed with another training of the fineliner | 1 each. In the two that were viewed, it traced a quilted patch. |

The limits were chosen on 15 of these styles. Unmixed styles and the training do not use the transport.

**Failed.** With a `DetailWeight` of 0, 0.5, 1, 2 and 4, the lines of a drawn cross-hatch had 0.66, 0.61, 0.57, 0.51 and 0.46 of their crossings' ink. Cells of any small area also matched a fineliner's dense seams
in 7 of 24 sketches. Keeping only the covered squares left dots in sleeves. Without a margin, a marker's outline got a broken black rim.

**Cost.** A blend of two styles takes 6.9 to 10.2 ms instead of 4.1 to 6.9, in three alternating runs on a busy host. Python takes about 60 ms more per style. The other styles' lines are cross-faded
on and beside a cross-hatch, so a marker's outline has gray edges there.

**Open (blended-cross-hatch).** A cross-hatch that covers no such square still becomes dots, and so can one with cells of over 160 pixels. At 128 pixels, the crossings of the three cross-hatches are darker than their lines.

**Tests.** `TestHalfOfACrossHatchKeepsItsLines` and `TestOtherStylesHaveNoCrossHatch`. The samples of the Python client's comparison with Go have a cross-hatch.
`TestKnownBugHalfOfANarrowCrossHatchKeepsItsLines` is an expected failure.
