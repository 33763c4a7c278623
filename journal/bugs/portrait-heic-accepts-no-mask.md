# A rotated HEIC photo accepted no mask (reports/05)

Found by an independent tester (a model).

**Cause.** The size from the header lacked the rotation, which the HEIC decoder applies itself, and the clean aperture of HEIC and AVIF.

**Fix.** That size applies both. Masks, side-by-side pairs and the choice of a model all use it.

**Test.** `TestSizeFromTheHeaderIsThatOfTheDecodedImage`, for every sample of every format.
