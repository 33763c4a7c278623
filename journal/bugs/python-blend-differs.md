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
- **Third cause.** Of 1,000 synthetic photos at 128 pixels, 2 pure sketches and 1 blend have one pixel that differs by 3 or 4
  levels. Each follows from one byte on the mask's outline, because the finder's convolutions sum in another order. Go's order depends on the
  processor: with AVX-512, a layer of at most 16 outputs sums its even and its odd terms separately. So `draw` differed from itself by
  3 or 4 levels for 7 of 6,000 photos, with and without `GODEBUG=cpu.avx512f=off`.
- **Its fix.** Python computes the finder's layers with Go's fused multiply-adds, in Go's order for the processor, and the colors, the
  resizing and the edges in Go's order too. The masks of the tests are now equal bit for bit. These are the photos with a difference above 2 levels,
  of 4,000 that were not used before, 170 of them real, for a blend at 128 pixels:

  | Python | `draw` with AVX-512 | `draw` with AVX2 |
  |---|---|---|
  | Before | 6 | 5 |
  | Now, with AVX-512 | 0 | 3 |
  | Now, with AVX2 | 3 | 0 |

  Go's order for everything but the layers left 3 of 2,000. One order for all processors would change the pixels of stored generators.
  Arm was not measured. Go's compiler fuses scalar operations there, so the masks will differ as before.
- **Test.** `test_blend_of_thin_and_thick_lines_equals_that_of_go`, `test_blur_rounds_as_that_of_go`, `test_mask_rounds_as_that_of_go`.
  `test_sketches_equal_those_of_go` now allows 2 levels.
- **Cost.** Python's sketches of the color models change, and a blend at 128 pixels takes 0.10 CPU-seconds instead of 0.045.
