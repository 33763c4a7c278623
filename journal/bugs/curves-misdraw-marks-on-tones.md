# The curves misdrew crossing marks, and lost the outline of a dark gray

Found by an independent tester (a model).

**How it showed.** A hatch over gray bands became scribbles, a line that crossed the edge of a fill was too dark or lighter than the fill, and a 75 to 85% gray had no black outline.

**Cause.** The comparison with the raster counted only even areas and lost textures, so invented marks and a lost line passed. A stroke had one ink on any background.

**Fix.** The comparison also counts invented and lost marks. They lead to measured inks, a second attempt, or flat tones within the outline. Lines are split at the edges of tones.
See [vectorizer.md](../vectorizer.md#checking-the-marks).

**Cost.** Tracing freehand styles with washes takes about twice as long. A sketch of flat tones has no `lines` layer.

**Tests.** `TestHatchKeepsItsInkAcrossOtherMarks`, `TestDarkGrayKeepsItsBlackOutline`, `TestSeamsOnAMottledGradientStayStrokes`.
