# Open: blends that miss their shares (K5), several hands (K34), two JPEG variants (field/01)

K5 and K34 are from the project's own records, as read by an independent tester (a model). An acceptance run found field/01.

## K5

The blend itself is not the cause: with the members' true sketches as layers, all 300 blends of `peak.json` pass at 16 pixels (a cross-fade
fails 16, and the interpolated renderer 7). What remains is the error of the learned styles, which the score divides by the distance
between the requested blend and the requester's own style. More training hardly lowers it. These are 42 mixes of the tuning test bed:

| Variant | Median regional error | Mixes at 0.5 or more | CPU seconds |
|---|---|---|---|
| Default | 0.329 | 7 | 11 |
| Three times the generator's steps | 0.319 | 6 | 24 |
| Three times the head's steps | 0.321 | 8 | 19 |
| Both | 0.314 | 6 | 31 |
| The partners' own teachers | 0.281 | 4 | |

None was kept. A better teacher is the next thing to try. A verdict would need the true sketches, which a requester lacks.
`TestBlendWithALargeOwnSharePassesOrIsPoor` is an expected failure.

## K34

No fix was tried. A group below 64 sketches is filled with other hands because the leakage measurement holds only from that count.
`TestTeacherOfASmallStyleSeesOneHand` is an expected failure. Undetected pairs of hands and wrong masks are also unchanged.

## field/01

`image/jpeg` counts the restart interval of a scan of one component in the units of an interleaved scan, and accepts only two samplings
of four components. The fork in `github.com/kovidgoyal/imaging` has the same code for both, and no other decoder without cgo was available.
Both variants are reported and skipped, and docs/datasets.md lists them. `TestJPEGVariantsThatImageJPEGLacksAreRead` is an expected failure.
