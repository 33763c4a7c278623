# Curves exaggerated dense lines and flattened pencil grain

Found by a developer (a model), who scored the generators of [the peak runs](../hard-cases-on-separate-machines.md#the-sketches).

**How it showed.** Against 2f407166, the style distance of a partner's fineliner doubled, and that of hatch and pencil rose by 0.02. Knits and plaids in pencil had flat patches for grain, and a gray
hatch could become black. Fineliner's sketches look nearly the same either way (model-labelled).

**Cause.** The files were enlarged PNGs, which are rendered from curves. Each generator was drawn by each version. These are means of four generators from one deposit, on 12 photos, for fineliner; hatch; pencil:

| Deposit; requester | Drawn by 2f407166 | Before the fix | After it | The model's pixels |
|---|---|---|---|---|
| 2f407166; 200 steps | 0.063; 0.096; 0.138 | 0.088; 0.124; 0.177 | 0.067; 0.090; 0.146 | 0.064; 0.084; 0.074 |
| 2f407166; present | 0.060; 0.088; 0.129 | 0.086; 0.106; 0.163 | | 0.059; 0.092; 0.074 |
| Present; 200 steps | 0.084; 0.128; 0.114 | 0.098; 0.150; 0.146 | | 0.068; 0.087; 0.099 |
| Present; present | 0.088; 0.101; 0.102 | 0.106; 0.120; 0.133 | **0.076; 0.098; 0.119** | 0.067; 0.096; 0.088 |

The requester's short training, which was the suspect, costs nothing here. The tracing has three causes, all present in 09d6f8be:

1. The pens of 30a8661a made all lines black if a fifth of their mass was nearly black. That suits seams, but the strokes of a texture already collect the gray between them.
2. The tracer darkened thin lines by up to a quarter, to undo a generator's blur. Newer generators draw sharper lines, so that overshot.
3. Tones were simplified until an editor could handle their nodes, also for a PNG.

**Fix.** Where the lines' mean spacing is below 12 pixels, their pen has their median ink, no line is darkened, and they get 8% more mass for their crossings. A PNG has no node limit. Grain is not smoothed along
lines, and in SVG and PDF files it loses levels before it loses marks.

| Mean style distance | 2f407166 | Before | After |
|---|---|---|---|
| 10 tuning styles, 16 tuning photos | 0.076 | 0.088 | 0.077 |
| The same generators, 16 other photos | 0.089 | 0.099 | 0.088 |
| 10 other styles, 12 photos | 0.129 | 0.134 | 0.130 |

All three columns use the same present generators. Of the other styles only one changed: a check pattern, from 0.193 to 0.155. Of 60 sketches of new photos, 9 instead of 15 have over 100 wrong pixels. All of 40 SVG files
pass the check of [vectorizer.md](../vectorizer.md), before and after; its three filters ran on NumPy.

**Cost.** Dense black lines are now dark gray, and a PNG's grain is finer than its SVG's. Drawing 60 PNG files took 6.4, 6.4 and 5.8 CPU-seconds instead of 6.9, 7.0 and 6.9, with both versions at once on a loaded
host. SVG files took 6.0, 6.0 and 6.7 instead of 6.3, 7.0 and 6.4.

**Failed attempts.**

| Attempt | Result |
|---|---|
| 12% more mass for every line, with black pens | Fineliner 0.115 against 0.102 |
| Less smoothing, unrounded widths, keeping smudges or short branches | Within 0.003 for fineliner |
| A darker pen for dense lines | Fineliner gains 0.006 with a generator of 2f407166, and loses 0.012 with a present one. |
| A hatched style's deposit starts from random instead of the public weights | On four deposits each, hatch 0.116 against 0.141 and ruled lines 0.075 against 0.084. On five held-out patterns with 33 pairs, 0.132 against 0.130: another hatch gains 0.006, and a halftone loses 0.012. Four more tie in the model's pixels. |
| Noise planes for pencil | 0.122 against 0.119, and no more grain |

**Open.** Hatch is not won back end to end. Each row is one run of real agents, for fineliner; hatch; pencil:

| Run | The peak's 12 photos, before the fix | After it | 16 other photos, after it |
|---|---|---|---|
| 2f407166, always with its own tracing | 0.059; 0.094; 0.140 | 0.059; 0.094; 0.140 | 0.084; 0.113; 0.173 |
| 9ffd8766 | 0.123; 0.132; 0.142 | 0.082; 0.127; 0.119 | 0.073; 0.129; 0.114 |
| f467ddbb | 0.116; 0.131; 0.150 | 0.072; 0.117; 0.129 | 0.063; 0.138; 0.121 |

Its generators draw heavier seams through the hatch, and the public starting weights of a5fc812f explain that for this one data set. Present pencil generators draw more seams, but flat gray where those of 2f407166 have some grain; the cause was not found. A stipple whose faint dots
are too small for strokes is traced as tones, with a rough outline (0.158 against 0.124).

**Tests.** `TestDenseLinesKeepTheirInk`, `TestEnlargedPNGKeepsGrainThatHasTooManyNodesForAnEditor`, `TestGrainWithTooManyNodesLosesLevelsBeforeItsFinestMarks`. The fix also corrected the examples of two known issues, which are now
`TestCurvesOfCrossingStrokesOnAWashMatchThePixels` and a case of `TestFaintFineStripesStayStripes`. Their expected failures have harder examples, which failed before too.
