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
