# Curves drew charcoal with a black outline and short strokes for its grain

Found by a developer (a model), and left open in [hatch-heavier-seams.md](hatch-heavier-seams.md). Judgements of sheets are model-labelled.

**How it showed.** From the same generators, an enlarged PNG file of charcoal was further from its style than with 2f407166.

**Causes.**

1. A pen above 85% ink was black, because a generator blurs thin lines. Charcoal's outline has 88% and a width of 4.6 pixels, which no blur lightens.
2. `detectGrain` refused a tone with 22% of its pixels at its lower envelope, to keep a hatch on a wash. Charcoal's faint grain has 16 to 25%, so most sketches got short strokes for it,
   also with 2f407166. The second attempt then put a dark halo inside the outline.

**Fix.** A line of 4 pixels or more is black only from 92% ink, as in 2f407166, and does not take the ink of the seams. A tone that deviates by under 0.06 is grain up to a flat share of 30%.

| Style distance in thousandths, on 16 held-out photos | Partner's generator | Teacher |
|---|---|---|
| The model's pixels | 93 | 73 |
| 2f407166 | 151 | 139 |
| Before | 186 | 181 |
| Only a gray outline (tried from 3 pixels) | 157 | 162 |
| Only the grain | 172 | 171 |
| A gray outline, and no second attempt | 152 | 145 |
| **Both fixes** | 157 | 153 |

The release keeps a small lead in this score, but its sketches have strokes where the model drew grain, and the present ones have the grain. The outline is smooth in both.
The difference of charcoal's curves from the model's pixels falls from 0.164 to 0.119. Three of its blends gain too. In 48 other styles and blends, 1 of 288 sketches changes, at the same difference.
A limit of 3 pixels without a least length also changed a style with buttons. A higher limit for the grain's evenness changed nothing by itself.

A still fainter grain became strokes until [a later fix](curves-lose-spots-gaps-and-grain.md) (faint-grain).

**Tests.** `TestWideDarkGrayOutlineKeepsItsGray` and `TestCharcoalGrainIsNotTracedAsLines`.
