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

None was kept. A better teacher is the next thing to try.

A verdict was tried too, on 8 mixes of two styles at 16 pixels, each drawn at five own shares:

| Own share | Blends at 0.5 or more, of 16 | Largest error of a share |
|---|---|---|
| 0.3 | 1 | 0.13 |
| 0.5 | 6 | 0.10 |
| 0.7 | 6 | 0.06 |
| 0.8 | 7 | 0.04 |
| 0.9 | 13 | 0.02 |

The best measure that a requester has is the styles' held-out error, divided by the distance between its blend and its own style. With a limit fitted
to these 80 blends it marks 25 of the 33 that fail and 2 of the 47 that pass; marking all 33 marks 18 good ones. It was not kept: the blends that fail most
often have the most exact shares, so it would mark as poor the very blends that follow the request, and a designer can change the shares after the verdict.
`TestBlendWithALargeOwnSharePassesOrIsPoor` is an expected failure.

## K34

A group below 64 sketches is filled with other hands because the leakage measurement holds only from that count. Training on the group alone,
or repeating its pairs, would give that up, and a teacher that is conditioned on the hand is a new model. So the result is unchanged, and the verdict reports it.

Five teachers were trained on 70 real photos with two hands, at 128 pixels. With 9% and 12% of other hands they drew one hand. With 25%, 31% and 41%
they drew patches of both, with a good verdict. A share above 20% is now poor, and the message says to add drawings to one group.
That marks 0 of 12 single styles on real photos, at 64 and 100 pairs, and 0 of 45 procedural styles, at 64 to 256 pairs and at 16 and 32 pixels.
It costs a second clustering in the one-time training. `TestVerdictReportsATeacherOfSeveralHands`.

`TestTeacherOfASmallStyleSeesOneHand` remains an expected failure. Undetected pairs of hands and wrong masks are also unchanged.

## field/01

`image/jpeg` counts the restart interval of a scan of one component in the units of an interleaved scan, and accepts only two samplings
of four components. The fork in `github.com/kovidgoyal/imaging` has the same code for both, and no other decoder without cgo was available.
`golang.org/x/image` has no JPEG decoder. No note of a later Go release that changes either was found.
progressive-jpeg-refused.md fixes the first. Subsampled CMYK is reported and skipped, and docs/datasets.md lists it. `TestJPEGVariantsThatImageJPEGLacksAreRead` is an expected failure.

A second attempt looked for a decoder to use only where `image/jpeg` fails. `github.com/gen2brain/jpegli` and `github.com/gen2brain/jpegn` could
not be obtained, so they are untested and remain the next thing to try. `github.com/klippa-app/go-pdfium` v1.21.5 embeds PDFium as WebAssembly. A prototype
decoded variants of one real photo with it:

| File | Error returned | Mean difference from the original, of 255 |
|---|---|---|
| Progressive with restart markers, two intervals | None | 1.0 |
| Subsampled CMYK, YCCK | None | 13.7, 15.4 |
| Progressive, cut in half or with 2 KB of zeros | None | 126 |
| CMYK, cut in half, with 2 KB of zeros | None | 32, 77 |

It was not kept. It reads both variants, but also returns wrong pixels for damaged files without an error, so a reported refusal would become a silent
misread unless we validated the scans ourselves. It also takes about 4 s and 330 MB to start, needs a newer runtime under the HEIC and AVIF decoders,
and its module lacks the licences of the libraries that it embeds.
