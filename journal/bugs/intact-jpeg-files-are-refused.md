# Three rare kinds of intact JPEG file were refused (review5-files/03)

Found by an independent tester (a model). The first is a regression of 9f9bce5. Each was reported and skipped, and none was misread.

| File | Cause | Fix |
|---|---|---|
| A Samsung trailer in place of the end marker, with a flat area coded as zeros | The check for zeros took the trailer for leftover data. | The scan ends at the header of the trailer's first block. |
| Sequential and subsampled, with restart markers and a scan of one component | `image/jpeg` miscounts the restart interval, and only progressive files were split. | Sequential files are split too. |
| Progressive and subsampled, with restart markers, whose interleaved DC scan is refined per component | The split needed all DC scans of a component to be of one kind. | The recovered coefficients are rounded to the bits that the interleaved scan has. |

**Measured.** 300 synthetic pictures were saved by `cjpeg` with random sizes, qualities and samplings, and converted by `jpegtran` to scans of the last two kinds. `image/jpeg` refused 241.
All are now read: 277 with the samples of the unconverted file, and 23 within one level. The trailer was synthesized; no camera's file was at hand.

**Not chosen.** Skipping the test for leftover data if the end marker is missing would read damaged panoramas with wrong pixels.

**Cost.** A damaged sequential file is decoded once more before it is refused.

**Open (field/01).** A subsampled file with restart markers and such scans is still refused if it is RGB, or if an interleaved scan refines separate DC scans. The split recovers coefficients from
YCbCr planes, which an RGB result lacks, and which do not show a refinement's bits. `TestKnownBugInterleavedRefinementOfSeparateDCScansIsRefused` is an expected failure.

**Tests.** `TestSamsungTrailerWithoutAnEndMarkerIsNoLeftoverData`, and five more files in `TestSubsampledProgressiveJPEGWithRestartMarkersIsRead`.
