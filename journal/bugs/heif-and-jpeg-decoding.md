# HEIC, AVIF and JPEG files were misread or refused (files/01, files/02, files/11, files/12)

Found by an independent tester (a model).

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| files/01 | Samsung's HEIC photos were refused | The metadata was looked for in the first MiB only | Top-level boxes are walked by offset | `TestHEICWithMetadataAfterLargeMediaDataIsRead` |
| files/02 | A large AVIF was used as a black photo | The module reports success if its codec fails | A transparent pixel in an image without an alpha item is a failed decoding | `TestFailedDecodingIsReported` |
| files/11 | A HEIC of brand `mif1` was refused | The module checks the major brand | It is given `heic` | `TestHEICWithTheGenericMajorBrandIsRead` |
| files/11 | A JPEG without its end marker was refused | `image/jpeg` requires the marker | It is appended to a file's only scan. A scan that ends in zeros is still refused, because zeros are valid Huffman codes. | `TestJPEGWithoutEndMarkerIsReadOnlyIfComplete` |
| files/12 | A half-copied HEIC was used | The module drops its codec's errors | A run of zeros in a coded item, which HEVC forbids, and a block that is 0 in all planes are reported | `TestFailedDecodingIsReported` |
| files/12 | An AVIF's crop was ignored | `clap` was not read | It is applied before the rotation | `TestEveryFormatGivesThePixelsOfTheCleanFile/color_lossy_cropped.avif` |

HEVC has no checksum, so a flipped bit after which the codec still reaches the end of the picture stays undetected, as in a JPEG.
The AVIF files of files/02 are reported, not read: the only decoder without cgo that the project has fails on them.
