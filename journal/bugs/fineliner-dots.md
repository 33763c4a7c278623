# A dense fineliner became dots (K4)

Found in the project's own records, as read by an independent tester (a model).

**How it showed.** At 256 pixels the fineliner's inner lines came out as a grid of dots, with a good verdict.

**Cause.** I suspected the partner's generator, but the teacher already drew a maze instead of lines. Freehand copies of a thin line
average to a band of gray. The edge reward's filter scaled with the image, so it was as wide as that band, and any texture with the
right tone earned it.

**Fix.** For a thin pen whose ink follows the photo's edges, the filter is 0.6 minus 1.5 pixels and the reward three times as large.
Other styles train exactly as before. Style distances of one run each:

| Change at 256 pixels | Teacher | Partner | By eye |
|---|---|---|---|
| None | 0.104 | 0.146 | Dots |
| Shift the frozen critic's input at random | | | Dashes; hatch 0.136 to 0.171. Dropped. |
| No critic for the partner | | | Gray smears |
| 2.5 times the reward, same filter | | | Beaded lines |
| Narrow filter, saturated edges, weaker critic | | | Gray shading |
| **Narrow filter, 3 times the reward** | 0.040 | 0.099 | Lines |
| The same, 8 times | 0.104 | 0.104 | Lines that are too wide |

Through real agents the partner's fineliner went from 0.148 to 0.100. At 128 pixels, which was not tuned, it went from 0.092 to 0.067.
A first threshold also gave part of the reward to the untuned styles `double` and `ruled`. Their faint lines became too dark (0.075 to 0.091, and
0.123 to 0.136), so the threshold now lies above them. No second thin-line style was left to test it on.

**Test.** `TestEdgeRewardIsSharpenedOnlyForThinLinesThatTraceThePhoto`.

**Soft folds as a gray fill.** Two new styles of soft folds kept them in the teacher, so the reported fill did not recur. The verdict would
have passed one, because it ignored contrasts below 0.08. A teacher that keeps under a quarter of a contrast above 0.035 is now poor
(`TestTeacherVerdictReportsAnEvenFillInPlaceOfFaintStrokes`). That marks 0 of 11 good styles at 256 pixels, which keep 0.60 to 0.99.

## Soft folds in a partner's style

A partner's generator drew such folds as a fine texture or an even gray, with a good verdict. The head predicts their mean tone, because
the photo does not determine their position, and the exact distance prefers that tone.

**Attempt (66acae7, undone; see even-fills-marked-poor.md).** If the generator has less than 0.75 of a faint contrast that the head's variance predicts, a second one is trained from smooth noise
with the distance that wide stripes use. It is kept if its contrast is nearer and its bias lower. A fill that is still even is poor.
These are pattern contrasts of one run each. The diagonal folds were made after the rule was chosen.

| Style | Teacher | Before | After | By eye, before and after |
|---|---|---|---|---|
| Narrow folds, 256 pixels | 0.057 | 0.038 | 0.066 | Fine texture; folds that cross more than the teacher's |
| Wide folds, 256 | 0.039 | 0.027 | 0.049 | Blotches or an even gray; folds |
| Narrow folds, 128 | 0.045 | 0.027 | 0.032 | Afterwards folds, too dense, and a beaded outline |
| Diagonal folds, 256 | 0.056 | 0.003 | 0.070 | No contrast; folds, more regular than the teacher's |
| Diagonal folds, 128 | 0.045 | 0.005 | 0.068 | No contrast; folds, wider than the teacher's |

**Failed attempts.** Fine regular stripes leave a variance too. The first rule broke two such styles up, and the first verdict marked two others
poor. Both now skip a generator with a fine hatch. Afterwards none of the 11 styles of `freehand pairs` and a shaded one, at 128 and 256 pixels, and
none of 5 striped styles at 128, is trained again by this rule or marked poor. A search for a regular wave found none in folds.

**Still open.** Soft folds; `TestPartnerVerdictReportsAnEvenFillInPlaceOfFaintStrokes` is the expected failure. `ruled` loses its rules to the texture of its other thin lines, with a good verdict. The second training restores them, but blurs those
lines, and no measure of the requester tells which is better: the first generator has 0.97 of the expected contrast.
`TestPartnerVerdictReportsAFineTextureInPlaceOfRuledLines` is the expected failure.
