# `draw` ignored an earlier sketch that was named as an argument

A lead without an ID, found by an independent tester (a model). It is a regression of 9b4acb5.

- **Symptom.** `draw MIX photo.jpg earlier-sketch.png` drew one file and exited with 0. 178d49d drew both.
- **Cause.** Every file with a sketch's metadata was ignored, to cover a shell's expansion of `shoot/*`.
- **Fix.** A named sketch is ignored only if it is in the output directory under the name of one of the photos.
- **Cost.** `draw MIX shoot/*` into another directory draws the sketches in `shoot`, as 178d49d did.
- **Test.** `TestDrawOmitsNoNamedSketchAndNoPhotoOfTheOutputDirectory`.
