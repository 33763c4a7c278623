# `draw` ignored a small `--size`, and `--page` at the model's size (sketches/06)

Found by an independent tester (a model).

**Cause.** The frame raised every size to the model's, and the model's own pixels were encoded before the page was selected.

**Fix.** Only the default size is raised. A smaller sketch is the model's raster, reduced by averaging, and every PNG file has a dpi.

**Test.** `TestSizeAndPageAreObeyedAtAndBelowTheModelsSize`.
