# Python's sketches differed from those of `draw` with any seed but 0

clients5/08, found by an independent tester (a model).

- **How it showed.** With seed 7, 2 of 100 sketches of a `sketch128-v2` generator had pixels that differed by up to 6 levels. The tester saw up to 13 on other photos.
- **Cause.** `displace_photo` used `grid_sample`, whose normalized coordinates round differently from Go's `SampleBilinear`. The result is rounded to bytes, and the network amplifies one different byte.
- **Fix.** `plane.sample_bilinear` does Go's operations in Go's order. The tester's 100 photos now differ by at most 2 levels. Of 600 further ones with the seeds 1, 2, 3 and 7, one differs by 2 and none by more (AVX-512).
- **Cost.** None.
- **Tests.** `test_displacement_rounds_as_that_of_go` and `TestDisplacementRoundsAsThePythonClient` require the same checksums.
