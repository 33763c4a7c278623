# Curves joined dashes, flattened faint stripes and had too many nodes (fine-stripes)

The stripes were a known issue. A developer (a model) found the others in sketches of new styles.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A partner's dashed pattern became solid lines | Lines are segmented relative to their local peak, so a gap with a tenth of the ink was a line too | `splitIntoDashes` | `TestDashesWithFaintInkInTheirGapsStayDashes` |
| Faint stripes of 2 or 3 pixels became one tone | The check for lost textures blurs them below its limit | A lower limit | `TestFaintFineStripesStayStripes` |
| Files had up to 3,000 nodes | The tones' limit ignored the strokes | They share one limit | `TestTonesLeaveNodesForTheStrokes` |

**Open.** Faint gaps between stripes of 4 pixels lose three quarters of their contrast, and so do stripes with 14% contrast at a period of 2. `TestFaintGapsBetweenWideStripesStayVisible` is the expected failure.
[vectorizer.md](../vectorizer.md#nodes-stripes-dashes-and-time) has the measurements.
