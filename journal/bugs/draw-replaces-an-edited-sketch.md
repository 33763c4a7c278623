# `draw` replaced a sketch that the designer had edited (review10-page/01)

- **Found by** an independent tester (a model).
- **Symptom.** A shape that was added to a drawn SVG file was lost at the next `draw`, which exited with 0. The same held for a PNG file that kept its first chunks.
- **Cause.** `checkEarlierSketch` read only the file's prefix.
- **Fix.** A sketch ends with the SHA-256 digest of all its other bytes, in an SVG comment or the private PNG chunk `skDG`, and is replaced only if that matches.
  The prefix, by which data sets and input listings skip sketches, is unchanged. A file without a digest is replaced only if it equals the new sketch, or if `encodePNG`
  reproduces it from its pixels.
- **Rejected.** Trusting a file without a digest would overwrite the edited sketches of 178d49d, and those whose editor drops comments or unknown chunks.
- **Cost.** 44 bytes per PNG file and 91 per SVG file. An unedited SVG sketch of 178d49d, or a losslessly optimized sketch, has to be moved before it is drawn again.
  The check and the rename are not atomic, so a save between the two is not detected.
- **Tests.** `TestEditedSketchIsNotReplaced`, `TestSketchWithAnyChangedByteIsNotReplaceable`, `TestPNGWithoutDigestIsReplaceableOnlyIfUnedited`.
  The files of `TestSketchIsNeverWrittenUnderItsFinalName` now have digests.
