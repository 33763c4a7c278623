# Progressive JPEG files with restart markers and a chroma factor above 1 were refused (designer4/06)

Found by an independent tester (a model).

**How it showed.** A file with the sampling 2x2,1x2,1x2 was reported as corrupt, although the docs said that it is read.

**Cause.** `image/jpeg` miscounts the restart interval of every component with a sampling factor above 1. The split of progressive-jpeg-refused.md covered only the luma.

**Fix.** Each such component gets its own gray file. The docs now list the samplings that `image/jpeg` refuses in any file.

**Measured.** 600 baseline files with 11 samplings or in gray were converted by `jpegtran`, with three orders of scans and five intervals or none. `image/jpeg` alone refuses 402.
All are read, and no sample differs from the baseline file's by more than 1 level.

**Test.** `TestSubsampledProgressiveJPEGWithRestartMarkersIsRead`.
