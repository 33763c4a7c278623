# Curves lost dark spots, merged ink, faint grain and the finest stripes (freehand-curves, faint-grain, fine-stripes)

These were known issues. A developer (a model) found their causes in sketches of real photos. Judgements of renderings are model-labelled.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A stipple on gray lines, or the crossings of a faint hatch, became gray worms | A stroke has one ink, and a spot breaks the line under it | If the ink is distorted, the spots become strokes of their own, and the lines are traced without them | `TestBlackDotsOnGrayLinesKeepBothInks` |
| Paper showed in a marker's black, and in pencil's gray | Merged lines have no skeleton, and get no fill beside the outline | A flat fill under the strokes for each such gap | `TestInkThatMergesWithTheOutlineIsNotLeftAsPaper` |
| Gray lines on a light wash became thin and black | The marks were checked only on tones above 10% ink | The check chooses the lines from 3% | `TestCurvesOfCrossingStrokesOnAWashMatchThePixels` |
| Faint grain became short strokes | `detectGrain` took it for a flat tone | If most lines are short and faint, the sketch is traced again as grain in 20 levels, and the closer result is kept | `TestFaintGrainIsNotTracedAsLines` |
| Faint stripes with a period of 2 pixels became one tone | The blur against the generator's checkerboard hid them from the check | A mean along the stripes cancels only the checkerboard | `TestFaintGapsBetweenTheFinestStripesStayVisible` |

[vectorizer.md](../vectorizer.md#spots-gaps-and-faint-grain) has the measurements, the cost and the failed attempts.

**Open.** 37 of 40 SVG files pass the check, against a target of 38. Pens still darken faint lines on paper (freehand-curves). Stripes below about a tenth of the
full contrast can still vanish (fine-stripes).
