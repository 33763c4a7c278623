# The curves dropped a wash that the model drew (sketches/02, fine-stripes)

Found by an independent tester (a model).

**How it showed.** PNG, SVG and PDF lacked a 20% member's shadow. A darker pocket became scribbles, a gray near 72% became blotches, and fine dark stripes a flat tone.

**Cause.** Washes were accepted by their RMS error, which a small or near second tone hardly raises. Nothing compared the drawn tones with the raster.

**Fix.** A wash must match every visible area. A drawing that loses an even tone or a texture is traced again with all its tones, and else as tones alone.
See [vectorizer.md](../vectorizer.md#checking-the-tones).

**Cost.** More sketches have a `shading` layer, and tracing takes longer. Stripes of a low contrast and a period of 3 pixels are still lost.

**Tests.** `TestSecondToneStaysWhateverItsAreaAndInk`, `TestFineDarkStripesStayStripes`.
