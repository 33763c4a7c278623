# `draw` failed on the sketch of a deleted photo

draw-orphan-sketch, found by an independent tester (a model).

- **Symptom.** `draw MIX shoot/* --output shoot` exited with 1 if `shoot` had the sketch of a photo that was deleted since.
- **Cause.** A named sketch was ignored only as the output of a photo. This one was an input, and `draw` refused to replace it with its own sketch.
- **Fix.** `findOrphanedSketches` also selects a named sketch in the output directory that is an SVG file, or whose output would replace such a named sketch. `draw` names and ignores it. It stays an input if another input has its name, so that no output replaces it.
- **Not chosen.** Ignoring every named sketch in the output directory: `--format svg` can draw a PNG sketch there.
- **Cost.** None. Without any photo among the inputs, the command fails as before.
- **Test.** `TestNamedSketchOfADeletedPhotoIsIgnoredAndNotReplaced`.
