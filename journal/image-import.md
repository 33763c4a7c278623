# Reading studios' image files

## Problem

A file as a studio saves it must give the same training pixels as a clean PNG. To find where it does not, one picture was
saved in over 50 variants by other encoders (Pillow, libtiff) and each was compared with the clean file.

## What failed

| Finding | Fix |
|---|---|
| `x/image/tiff` refused CMYK, gray with alpha and JPEG compression, and failed the comparison on Group 3 and 4 files that store black as zero | A TIFF reader of about 450 lines on the library's LZW and fax decoders |
| Transparent paper differed from opaque paper in 7 variants, where an average fell on a half and floating-point error decided the rounding | Halves round up with a margin of 1e-6 |
| Truncating a WebP by 5 bytes dropped its EXIF orientation without an error (found by truncating every variant) | The file is read to its declared length |
| Lossy WebP stores luma from 16 to 235, and Go's image type assumes 0 to 255 (anticipated, not found by the comparison) | The range is expanded |
| The library's fax decoder refuses byte-aligned Group 3 | Not fixed: the file is reported |

Patching the TIFF header so that the library reads CMYK as RGBA was considered and not built: it would not cover JPEG
compression or the predictor on gray with alpha.

## Paper

Stretching each sketch's contrast would erase pale ink, which is a style. Taking the most frequent value as paper would
erase a tone that covers most of the frame. So only the paper level is corrected, from the brightest cells, and not at all
if 5% of them are pure white. 153 generated styles of 300 pairs each, covering every family and filter, load back from
PNG bit for bit.

## Cache

Reading 200,000 small pairs takes 8.7 s on 4 cores and 3.0 s from the cache, of which 1.7 s is listing the files. The gain
that matters is on camera files: at 0.2 CPU-seconds per 12-megapixel JPEG, 20,000 pairs would cost over two CPU-hours at each
restart. Records have their own checksums, so the file needs no atomic replacement. It is written when a load ends or is
cancelled; a first import that is killed starts again.

## Fuzzing

562,000 inputs to the decoders, 383,000 to the orientation parser and 400,000 to the name matcher found no fault.

## Thin lines and scanner lids

An area average turns a 0.34 mm pen on A4 into 15% ink at 128 pixels and 2% at 16. Two simple remedies were rejected without being
built: the darkest pixel of a cell makes every hatch solid, and one gain per file saturates tones. The import instead derives the
stroke width from each cell's mean and darkest pixel, and amplifies only ink that has bare paper beside it. The sheet is the
rectangle of the dominant tone, if that has no outline. Both are measured on a grid of at least 128 cells.

## Cache, second version

Records are written as each image is decoded, so a kill loses almost nothing, and deleted pairs are overwritten at every size. A
pair's identity is a hash of its files, because with timestamps a `chmod` would count as a deletion and repeat the one-time training.

## HEIC, AVIF, fax and BMP

| Finding | Result |
|---|---|
| `gen2brain/heic` and `avif` prefer a system library, through a loader that links the C library | `go.mod` replaces the loader with a stub, so decoding always runs in WebAssembly: 1.6 s and 3.5 s for 12 megapixels. System converters were the alternative, but they may be absent. |
| The first pixels of a HEIC image were garbage: the module returns freed memory | They are copied from the second row, for AVIF too. |
| The modules ignore HEIC's limited range and transparency, and AVIF's rotation. An AVIF truncated by one byte decoded to a blank image. | The container's properties and length are read separately. |
| Wrong guess: 10-bit AVIF has swapped bytes | Swapping them broke it. |
| The fax decoder needs exactly one end-of-line code between rows | Each row is decoded as its own image. |
| `sergeymakinen/go-bmp` refused both run-length files that ImageMagick wrote | 150 lines of our own for the variants that `x/image/bmp` lacks |

## Speed

A 12-megapixel JPEG photo with an A4 scan at 300 dpi took 626 CPU-milliseconds at 256 pixels, on a loaded Emerald Rapids Xeon. The profile had 43% in
`image/jpeg`, 19% in widening and converting rows, 17% in summing them, 11% in the pixel digest and 3% in the search for zeros.

Decoding at an eighth of the size was the obvious remedy, and is impossible: stored digests cover every luminance, and a line's width is measured from
each cell's darkest pixel. The two Go modules that can do it were not available either. So each step must give the same bytes as before.

| Change | Share before | Afterwards |
|---|---|---|
| A decoder for sequential files: one lookup per code and value, no stuffed bytes in its loop, no transform of empty rows and flat blocks | 270 ms | 75 ms |
| Rows are summed as integers, 8 pixels at a time, and colors come from two tables. Floating point runs once per band of rows. | 225 ms | 45 ms |
| The digest reads the luma plane itself | 70 ms | 17 ms |
| Zeros are searched in chunks | 16 ms | below 1 ms |
| Together, with the cleanup of the sketch | 626 ms | 150 to 190 ms |

The shares are from profiles. The decoder declines any file that is not regular, and a test compares it with `image/jpeg` on damaged files too. Its
transform rounds as Go 1.26 does, so the digests of these files no longer depend on the compiler's version. What remains is near the limit of scalar
code: 417,000 blocks, and 21 MB of SHA-256 at 1.3 GB/s. Vector instructions could save about 50 ms, for two more assembly files.

| Other files, at 256 pixels | Before | Afterwards |
|---|---|---|
| A pair of 0.2 megapixels | 40 ms | 22 ms, mostly the 65,536 cells |
| A progressive 12-megapixel JPEG, which `image/jpeg` still decodes | 569 ms | 311 ms |
| A gray PNG scan; one saved as RGB; a PNG photo | 234; 334; 583 ms | A third less through the sums for the first. The PNG reader then gained 1.4 to 1.5 times on each, in alternating runs. |

The PNG reader was expected to gain twice. Inflating noisy scans dominates, and masks in the Paeth filter were no faster than the library's branches;
conditional moves were. `dataset check` decoded up to 512 pairs of each style twice, and now keeps them.

## Cache, third version

One compressed file per image replaced the records of fixed size. See [the sample](lazy-import.md).
