# Unreleased changes altered the sketches of stored generators

Found by independent testers (models), before a release.

**How it showed.** Blends of a stored `sketch128-v3` generator differed by up to 151 levels after the upgrade. In Python, the documented call returned a warped sketch.

**Cause.** The blend's second blur applied to every color model with deposits, and `draw_sketch` applied a style's proportions by default.

**Fix.** That blur applies only at 256 pixels, whose blends [change in any case](../blends-with-fills.md). `draw_sketch` is aligned by default.

**Cost.** Dense seams merge at 128 pixels, as in the last release.

**Tests.** `TestStoredGeneratorsBelow256PixelsKeepTheirBlends`, `test_proportions_give_the_shape_that_draw_gives`.
