# Gray strokes were black in an SVG sketch

pages/10, found by an independent tester (a model).

**Symptom.** Ink of 50% or more was solid black.

**Cause.** The file had three tones, the darkest from 128 of 255.

**Fix.** It has 12 equal steps, as nested outlines in the same three named layers.

**Test.** `TestSVGHasTheToneOfTheInk`, over all 256 levels.

**Cost.** Up to 12 paths instead of 3, so larger files. The layers are groups instead of paths.
