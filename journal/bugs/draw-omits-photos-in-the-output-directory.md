# `draw` silently omitted the photos in an output directory below the input

Found by a developer (a model) while reading the code. 178d49d has it too.

- **Symptom.** `draw MIX shoot --output shoot/best` neither drew nor named `shoot/best/dress.jpg`, and exited with 0.
- **Cause.** Every file below such an output directory counted as an earlier sketch.
- **Fix.** Only those with a sketch's metadata do.
- **Cost.** A sketch there whose metadata an editor has removed is drawn as a photo.
- **Test.** `TestDrawOmitsNoNamedSketchAndNoPhotoOfTheOutputDirectory`. The earlier sketch of `TestEachPhotoGetsItsOwnSketchFile` now has that metadata.
