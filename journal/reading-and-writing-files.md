# Image files: digests, rare JPEG files, scanner lids and output names

**Pixel digest.** It covers 8-bit luminance on white, in the displayed orientation. Color would make it depend on the model's channel count or cost a
conversion for gray models. Rounding 16-bit values failed on a TIFF palette that was scaled by 256 instead of 257, so both take the high byte.

**JPEG.** `image/jpeg` refuses subsampled CMYK, rare sampling factors, and restart markers in subsampled scans of one component.

| Option | Result |
|---|---|
| `gen2brain/jpegli`, `gen2brain/jpegn` | Could not be obtained, so untested |
| `kovidgoyal/imaging` v1.9.0 | By its source, adds some factors, but neither CMYK nor the restart markers |
| PDFium as WebAssembly | Misreads damaged files silently (bugs/open-blends-hands-and-jpeg.md) |
| Splitting and re-encoding scans for `image/jpeg`, as before | 249 lines, with a special case for each variant and several still refused |
| A strict decoder for the files that `image/jpeg` refuses | Chosen: about 470 lines |

On 400 files with random factors, scans and restart intervals, 80 of them CMYK, red and blue differed from libjpeg-turbo's without smoothing by at
most 4 of 255. The decoder alone refused 1,200 of 1,215 files with 512 zeroed bytes; the check of zero runs applies as well.

| 12 megapixels, decoded and reduced, three runs on a busy machine | Decoder | CPU seconds | Peak MB |
|---|---|---|---|
| Baseline | `image/jpeg` | 0.38 to 0.45 | 51 |
| Progressive | `image/jpeg` | 0.64 to 0.73 | 123 |
| Progressive with restart markers | Both | 1.16 to 1.50 | 141 |
| Subsampled CMYK | Strict | 1.11 to 1.28 | 80 |

**Scanner lids.** The sheet was found by its dominant tone, which needed the illumination fitted first, and that fit followed a strip of lid. Of 240
rendered scans with strips of several widths, tones and positions, 150 were wrong or refused. Finding straight edges first gives none. It needed two
more rules: the gap between two trouser legs is no sheet's border, and a lid within the paper's grain gives no evidence of skew.
The first version passed all of those scans and cut a straight hem off 1,154 of 6,693 sketches on white paper, because it judged the sheet's border as a
whole. Each edge is now judged alone, and none of them is cut.

**Output names.** A sketch records its photo's pixel digest. A path would name the designer's directories to a client, and a hash of the file would
change with its metadata. A collision gets a numbered name and not a refusal, because cameras repeat names in every directory.
