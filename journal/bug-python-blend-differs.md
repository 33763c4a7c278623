# Python blended the color models differently from `draw`

connectors/11. Found by an independent tester (a model).

- **Symptom.** Blends at 128 and 256 pixels differed by up to 21 levels on thousands of pixels.
- **Cause.** Go computes one sigma in float32, slightly above 1.2 or 2.4, so its filter's radius is 4 or 7 where Python had 3 or
  6. The test allowed 8 levels, and its briefly trained generators draw gray lines, which that filter hardly affects.
- **Fix.** Python rounds the sigma as Go does. Changing Go was rejected, because stored generators must keep their pixels.
- **Test.** `test_blend_of_thin_and_thick_lines_equals_that_of_go`. `test_sketches_equal_those_of_go` now allows 2 levels.
- **Cost.** Python's blends of the color models change.
