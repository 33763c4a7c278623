# At 128 pixels, a blend with a dark fill had a halo (fill-halo)

Found by an independent tester (a model), and left open by blend-ignores-weights-of-a-fill.md because stored generators keep their pixels.

**How it showed.** A light band inside the outline and around each mark on the fill, and mottled gray between them.

**Cause.** Only the 256-pixel blend excluded fills from the ink transport.

**Fix.** The lengths of `measureFills` scale with the stroke. A new generator has `blend_version` 1 in its header, and only such a one excludes fills at 128
pixels. A stored or exported generator lacks the field and keeps its pixels, also after other weights are saved. Python reads the same field.

Changing the stored ones too was rejected: at 256 pixels the weights were wrong, and here only the texture is. A new model name would have retrained every style.

24 blends of four new styles, trained at 128 pixels, were viewed before and after by a model. The fills are even, and a marker with a hairline is nearly unchanged.
No length was tuned on them.

**Tests.** `TestBlendOfFlatTonesHasNoBlotchOrHalo`, now at both sizes, `TestNewGeneratorBlendsAFillWithoutAHaloAt128Pixels` and `TestStoredGeneratorsBelow256PixelsKeepTheirBlends`.
