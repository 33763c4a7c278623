# A JPEG file with a run of zeros gave wrong pixels without an error (damaged-jpeg)

Found by a developer (a model); see progressive-jpeg-refused.md.

**How it showed.** With 2 KB of zeros at a random offset, as after a crash or a bad copy, 68 of 399 baseline files were read as a garbled picture.

**Cause.** Zeros are valid Huffman codes. If they yield more blocks than the data that they replaced, `image/jpeg` ends early and ignores the rest of the scan.

**Fix.** A run of 256 zeros in a scan is suspect. `image/jpeg` then decodes the file with parts of the scan cut out, which shows whether it needs them. The file is refused if
it needs the zeros, and either its Huffman table cannot code a flat area as zeros, or more than 64 bytes are left over. JPEG blocks of a TIFF file get the same check.

**Measured.** 600 photos and sketches were saved by `cjpeg` with random sizes, qualities, samplings, tables and restart intervals, and converted to progressive files. All 1,200
are read, although 137 have such a run, and so are 713 photos of the public data set. Runs of 512, 2,048 and 4,096 zeros were then written at random offsets:

| Files | Damaged | Wrong pixels without an error, before | Now |
|---|---|---|---|
| Baseline | 1,676 | 374 | 7 |
| Progressive | 1,704 | 103 | 32 |

**Failed attempts.** The run alone would refuse those 137 valid files. Testing only for leftover data missed 29 baseline files, and refused 85 with 20 extraneous bytes before the
end marker. Tolerating 64 such bytes, without the test of the table, missed 76.

**Cost.** The search adds 6% to the time of decoding. A file with such runs is decoded once or twice more for each of the four longest. A file with both a flat area coded as zeros
and over 64 bytes of padding that ends in other values is refused, although it was read.

**Open.** Shorter runs, other damage, and zeros that yield about the right number of blocks are not detected. JPEG has no checksum, so such a file can be a valid one.
`TestJPEGWithAShortRunOfZerosIsRefused` is an expected failure.

**Tests.** `TestJPEGWithASectorOfZerosIsRefused`, `TestTIFFWithASectorOfZerosInAJPEGStripIsRefused`, `TestZerosOfAFlatAreaOrOfPaddingAreNoDamage`.
