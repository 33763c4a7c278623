# Valid JPEG, BMP and TIFF files were skipped as corrupt (reports/12)

Found by an independent tester (a model).

**Cause.** No decoder handled a JPEG without Huffman tables or with repeated component IDs, a 24-bit BMP with a color table, or a TIFF with subsampled chroma outside a JPEG stream.

**Fix.** All four are read. The standard Huffman tables are taken from a file that `image/jpeg` encodes. Failures are not cached, so such files join their style at the next start.

**Tests.** Those of `decoding/variants_test.go`. They build their files; the tester's public files were not available.
