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
