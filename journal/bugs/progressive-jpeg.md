# A progressive JPEG file was charged half of its memory (progressive-jpeg, open in part)

- **Found by** a tester (a model). One file of 80 megapixels without chroma subsampling took the agent to 1,466 MiB, against the decoders' 640 MB.
- **Cause.** Every JPEG file was charged 8 bytes per pixel. For a progressive one, `image/jpeg` keeps a 32-bit coefficient beside each sample: 7.5 bytes per pixel at 4:2:0, 10 at 4:2:2,
  15 at 4:4:4 and 24 in CMYK. So several ordinary photos exceeded the budget together, too.
- **Fix.** The charge follows the frame header. No file is refused, and no sample changes. Drawing eight such photos of 20 megapixels with 4 threads peaked at 1,335, 1,555 and 1,190 MiB before,
  and at 831, 846 and 834 MiB after, in alternating runs. These peaks include the rest of the agent, and garbage.
- **Test.** `TestProgressiveJPEGWaitsForTheMemoryOfItsCoefficients`.
- **Cost.** At 12 megapixels and 4:4:4, three files are decoded at a time instead of six.
- **Open.** One such file above 42 megapixels exceeds the budget by itself, and is decoded alone. `TestOneProgressiveJPEGPhotoFitsTheMemoryBudget` is the expected failure.
  Refusing it would remove pairs that 2f407166 reads. `decodeJPEGFrame` needs only 6 bytes per pixel, but rounds differently, and stored digests require the samples of `image/jpeg`.
  Giving it that transform and that package's treatment of damaged files was not attempted.
