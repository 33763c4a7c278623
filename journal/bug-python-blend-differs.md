# Python drew the color models differently from `draw`

connectors/11, and the lead that pure color styles differ by up to 22 levels. Found by an independent tester (a model).

- **Symptom.** Blends at 128 and 256 pixels differed by up to 21 levels on thousands of pixels. Pure styles differed at times.
- **First cause.** Go computes one sigma in float32, slightly above 1.2 or 2.4, so its filter's radius is 4 or 7 where Python had
  3 or 6. The test allowed 8 levels.
- **Second cause.** With that fixed, 7 of 100 pure sketches still differed by more than 2 levels, at most by 9. With Go's prepared
  photo as the input, none did: the networks amplify one byte of it that is rounded differently. The blurred mask scales all
  those bytes, and the two blurs rounded differently.
- **Fix.** Python rounds the sigma, and computes the blur and the channels, with Go's float32 operations in Go's order. Changing Go
  was rejected, because stored generators must keep their pixels.
- **Failed attempts.** Go's order for the channels alone changed none of the large differences. A fused multiply-add in the blur
  left 17% of its values different, because Go's kernel does not fuse.
- **What remains.** Of 1,000 synthetic photos at 128 pixels, 2 pure sketches and 1 blend have one pixel that differs by 3 or 4
  levels. Each follows from one byte on the mask's outline, because the finder's convolutions sum in another order. Equality would
  need Go's kernels in Python, in place of PyTorch's. `test_mask_rounds_as_that_of_go` is the expected failure.
- **Test.** `test_blend_of_thin_and_thick_lines_equals_that_of_go`, `test_blur_rounds_as_that_of_go`.
  `test_sketches_equal_those_of_go` now allows 2 levels.
- **Cost.** Python's sketches of the color models change.
