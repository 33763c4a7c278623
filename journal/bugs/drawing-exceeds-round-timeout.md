# A healthy trainer could not draw a directory

connectors/15. Found by an independent tester (a model).

- **Symptom.** `draw` failed whenever a task of 64 photos took longer than the round timeout.
- **Cause.** A drawing has no progress reports, and had one round timeout.
- **Fix.** Heartbeats count as progress for one round timeout per photo. A silent or cancelled drawing still ends after one.
  Smaller tasks were rejected: each resends the generator, and sizes that follow measured times would make sketches depend on
  timing.
- **Test.** `TestDrawingHasTheRoundTimeoutPerPhotoUnlessSilentOrCancelled`.
- **Cost.** A drawing that is deadlocked but sends heartbeats lasts longer, unless the designer stops it.
