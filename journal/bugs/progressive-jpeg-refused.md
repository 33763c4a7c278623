# Progressive JPEG files with subsampling and restart markers were refused (field/01)

Found by an acceptance run. open-blends-hands-and-jpeg.md has the earlier attempts.

**How it showed.** `dataset check` reported valid files as corrupt.

**Cause.** In a scan that has only the luma, `image/jpeg` counts the restart interval in the units of an interleaved scan.

**Fix.** The two units are equal in a gray file. Where `image/jpeg` refuses a progressive file, its segments are sorted into two files that it reads: a gray one with
the scans that have only the luma, and a color one with the rest. The luma's DC coefficients usually share a scan with the chroma. They are then taken from the flat blocks
of the color file, and written as a scan of the gray one. All entropy decoding is still that of `image/jpeg`, and a file that was read before keeps its pixels.

**Measured.** 400 baseline files of real photos and sketches, with random sizes, qualities from 3 to 100 and five samplings, were converted losslessly by `jpegtran`, with
two orders of scans and six intervals. 3 were read before. Now all are, and no sample differs from the baseline file's by more than 1 level. Of 399 that were cut short, and 399 that end in zeros,
all are refused. With 2 KB of zeros at a random offset, 2 of 399 give wrong pixels without an error, as do 68 of the 399 baseline files.

**Failed attempt.** Go 1.27.3 refuses both variants with the same errors. Its new samplings are for three components. No other dependency has a JPEG decoder.

**Cost.** Such a file is read into memory whole, and 12 megapixels take 0.5 s. A style that has skipped files of this kind gains their pairs, and so gets a new revision.

**Open.** Subsampled CMYK has all four components in one scan, so it cannot be split without decoding it.

**Test.** `TestSubsampledProgressiveJPEGWithRestartMarkersIsRead`.
