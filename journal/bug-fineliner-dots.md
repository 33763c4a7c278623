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

**Still open.** A partner's generator drew those folds too densely, and lost the rules of `ruled` to a fine texture, with a good verdict. The
requester's estimate of a faint contrast is too rough for the same check. `TestPartnerVerdictReportsAnEvenFillInPlaceOfFaintStrokes` is an
expected failure.
