# Sketches as strokes

## Problem

A sketch had 22 dpi on A4. Its SVG was 12 nested outlines with a median of 72,000 anchors and no stroke, and an enlarged PNG was an
interpolation. A Python prototype (fills by morphological opening, thinning, greedy joins, widths that conserve ink, Schneider's curve
fit) showed that centerlines are possible without training, in 0.8 s per sketch.

## Measures

A sketch passes if its SVG, rendered by rsvg-convert, has against the model's raster: an L1 error after a blur of 1 pixel of at most
0.25 of the ink; an F-score within 1 pixel of at least 0.95, at half of the 90th percentile of ink; sharp edges; at most 800 paths and
2,500 nodes. The targets were 95% of the sketches without `shading`, at most 20% with it, a median of 300 paths, and 50 ms.

| Set of 256-pixel sketches | Count | With `shading` | Others that pass | Paths | Nodes | Error | ms, median and p95 |
|---|---|---|---|---|---|---|---|
| Tuning: `-v3` mixes, 10 styles and 2 blends | 180 | 10% | 97.5% | 162 | 519 | 0.146 | 30, 54 |
| New photos, same generators, through `draw` | 360 | 13% | 97.8% | 179 | 515 | 0.147 | 31, 58 |
| Teachers of 55 styles, other photos | 220 | 14% | 92.1% | 123 | 426 | 0.138 | 30, 55 |
| 33 photos in 8 blends with 10 to 100% wash | 264 | 12% | 96.6% | 144 | 465 | 0.112 | 29, 52 |

The second and third sets were held out until the work on light washes, which was tuned on all four. Before it, the first three had 14%,
17% and 17% with `shading`, and 97.4%, 97.7% and 92.3% passed.

Times are CPU time of one thread on a machine with a load of 50 to 100 on 32 cores. Rasterizing at 1,024 pixels adds 5 ms, and at 4,096
about 70. Noise takes up to 0.23 s at 256 pixels and 4.2 s at 1,024. The failures that were inspected are mostly a wash or a gray line whose ink
lies at the F-score's threshold, so that a difference of 0.01 flips a whole region. The third set misses the target through them.

Drawing 100 photos at the default size went from 12 to 15 CPU-seconds, as SVG from 17 to 15, and at 4,096 pixels from 20 to 30.

## Decisions

Scores did not show most of these defects. They were found in enlarged renderings, judged by a model. No designer has seen the
files, and none was opened in Illustrator.

Inkscape 1.2.2 later rendered 12 SVG and 12 PDF files, of three styles and four photos, and found the four layers in the SVG file that was queried. Ten SVG files differ from the PNG file by
under 0.5 levels on average. The two of a printed dress in hatch and pencil differ by 4.8, because they simplify the grain. The 6 of each format that were viewed look right (model-labelled).

| Defect of the direct port | Tried | Kept |
|---|---|---|
| The outline bent toward each line that touched it, and broke in textured brush strokes. | Preferring joins along the silhouette still broke it. | The outline is traced first, from sections across the silhouette, and its band is cut out of the skeleton. 85% of the tuning set has one outline path. |
| Merged marker lines became tangles. | An opening misses them, because they have pinholes. | A fill is where the share of dark pixels in a window scaled by the pen exceeds 0.82. |
| A dark gray wash got black blotches. | Requiring a darker mean turned stripes into shading. | No fills beside a larger area of dark gray. |
| Pencil became worms. | A smooth tone with short strokes on it looked like litter. | Grain is traced as 10 tones, under the lines above 10 pixels. Dense fineliner differs from grain by its mean deviation: 0.19 to 0.22 against 0.04 to 0.16. The limit is 0.13. |
| Gap joins turned topstitching into a line. | | Blank paper beside a short branch prevents a join. |
| A clean cross-hatch became rows of dots, because its crossings double the local peak. | Accepting every ridge merged dashes and stipple. Refusing deep saddles brought the dots back. | Deep saddles count only on diagonal ridges. Diagonal dashes with gaps of a pixel can merge. |
| Pockets had bowed sides, and wrinkles had hooks. | | A corner must turn alike over two distances, and is moved to the intersection of its sides. |
| Thin styles lost 7 to 10% of their ink. | | Lines get 12% more than their measured mass. |
| At 16 and 32 pixels, and for wide plaids, strokes showed another garment and still passed. | An error relative to the ink did not separate them from good thin styles (0.15 to 0.27 against up to 0.23). | The RMS error over the inked area does. Above 0.105, the sketch is 12 tones with steepened edges: 20 of 24 synthetic sketches at 16 pixels, 17 at 32, and at most 8 at 128. |

`freehand score` of 40 photos in 10 styles hardly tells the curves from the earlier interpolation. Margins differ by at most 0.002. The
style distance fell for fineliner (0.108 to 0.062) and woodcut (0.162 to 0.127), and rose most for marker (0.167 to 0.199), whose
texture becomes solid black.

## Light washes

No measured set had a small share of a wash. Tones began at 8% ink and lines at 6%, so such a wash became fat pale strokes on paper, or
vanished. With 25% wash, 34 of 132 photos lost over 10% of it. Now none does at 10%, 25% or 33%. The steps, on the fourth set:

| Step | Lose over 10% of the wash | With `shading` | Others that pass |
|---|---|---|---|
| Before | 86 | 96 | 130 of 168 |
| Tones from 1.5% ink, limited by the opening of the unblurred ink, and clustered where no line covers them | 0 | 92 | 164 of 172 |
| No grain if 22% of the gray is within 0.01 of that opening, so a hatch on a wash is strokes | 0 | 31 | 224 of 233 |

Synthetic sketches showed two more ways to lose a light tone: rounding to the first of 10 or 12 levels, which is now subdivided, and
sharing a cluster with a darker wash, which now gives a fourth wash. What failed:

- Keeping any component with 500 even pixels gave `shading` to dense fineliner and ruled styles (53 instead of 46 of the second set),
  because merged lines are even after the blur. The pixels must be even down to their unblurred minimum.
- A wash under any 500 pixels of dense lines gave 26 of 60 brush and marker sketches a useless layer. Requiring flat gaps instead lost
  the wash in 8 knits and stripes. So small areas need flat gaps, and those of 3,000 pixels do not. That leaves a faint wash under 5 of
  60 fineliner and marker sketches.
- Taking a wash's ink only from the uncovered pixels made it too light.
- 12 of 33 equal blends of fineliner, hatch and wash are still grain (29 before), because their lines leave too little flat gray.
  A peak in the histogram of the ink did not separate them from pencil (0 to 9% of the pixels against 0 to 4%).

A faint stretch of 12 pixels opened an outline. Gaps of up to 17 pixels now close beside a piece that is 20 times as long.

## Pens

The sketches passed the check, and A4 pages of new photos were still unfit for print. The defects, the worst first: every stroke had its own gray and
width, so uncertain lines were pale worms; lines beside a thick outline became blots; dense lines were tangles; seams stopped before the outline; and
thin black lines were gray.

| Change | Own effect, as medians of a tuning set |
|---|---|
| One ink for the strokes of a pen, with the width that keeps their mass, and few widths | From 131 combinations of ink and width to 7, and from 70 inks to 2 |
| No fill where lines only merge with the outline | Most blots go. The fidelity test must omit those regions, or brush and marker sketches become tones (43 instead of 31 of 248). |
| Smooth dense lines along their direction before tracing | 120 to 105 paths, error +0.003 |
| Remove strokes that are both short and fainter than the pen | 114 to 105 paths, error +0.001 |
| Smooth the curves more | Error +0.009, of which about half was taken back |
| A pen below 1.25 pixels is black, and a seam within 3 pixels of the outline is extended to it | Flats have 1 ink instead of 43, and connected collars |
| Close narrow holes in a wash that are on average as dark | Most white patches of blends go |
| The outline is as dark as the lines | Judged by eye |

The smoothing merged topstitching, and faint dashes were removed as smudges. It now needs dense ink, and evenly spaced rows of dashes are exempt.
Bridging longer gaps changed nothing. A larger least area for fills removed few blots and turned a small cuff into lines.

| Held-out set | Count | With `shading` | Others that pass | Paths | Inks | Error | ms |
|---|---|---|---|---|---|---|---|
| New photos in 8 styles and 4 blends, through `draw` | 360 | 6% | 87.2% | 151 | 2 | 0.187 | 45 to 47 |
| The same before these changes | | 6% | 98.2% | 179 | 84 | 0.163 | 39 to 44 |
| Teachers of 32 new styles | 128 | 15% | 98.2% | 121 | 2 | 0.179 | |
| The same before | | 12% | 98.2% | 143 | 78 | 0.166 | |

The times are medians of one thread, alternately three times, at a load of 60 on 32 cores. They are from an earlier training of the same styles,
before the reward for folds, of which 91.0% passed.

**With pens for every sketch, the first set missed the target of 95%.** Of its 43 failures, 23 had an error of 0.250 to 0.281, mostly in hazy blends. The
others were gray seams or a wash at the F-score's threshold, and a blend's faint hatch, whose thin black lines cross it. A second, gray pen for faint
strokes with less cleanup reached 95.3% and 94.6% on two tuning sets, and brought the pale worms back. On renderings at the photo's size, the pens
also raise the style distance of line styles by up to 0.03 and lower their ink by 5%. More ink restored the ratio but not the distance.

The choice is therefore made per sketch (`fidelity.go`). If the pens misplace over 24% of the ink or 4% of the dark pixels, and strokes with their
measured inks are closer, those are used. The two measures are those of the check, with slightly tighter limits that were set once, so the
pass rate shows that the fallback is close enough, and is no independent judgement of it. A quarter of the sketches take it. By eye, they have
their gray lines back and look less clean.

| 360 sketches of 12 generators | Pens always | Chosen per sketch |
|---|---|---|
| The first set's photos | 87.2% pass, 23 with `shading` | 96.2%, 21 |
| 30 other photos | 88.4%, 31 | 96.7%, 30 |
| CPU-seconds of `draw` for 120 SVG files, alternately, on a loaded machine | 12.4, 12.1, 12.5 | 12.4, 12.2, 12.5 |

Prints, knits and quilting still give hundreds of short strokes, and nothing tells a seam from a wrinkle, so those sketches are no technical flats.
A second model judged A4 pages of 16 random photos: none was fit for a tech pack as it was, and 7 were an underlay for editing.

Dense lines now keep their measured ink, and a PNG has no node limit: see [the bug](bugs/curves-exaggerate-dense-lines.md).

## Checking the tones

The check against the raster saw only misplaced ink, so a lost wash passed it. Now a wash must be within 0.03 of every visible area, and a rendering is searched for even areas
with a wrong tone and for lost textures. If it has over 60 such core pixels, or its ink is distorted, the sketch is traced again with no fills and with every tone. Above 480, it becomes tones alone.

Two sets have 20 styles and their blends on real photos, and 16 blends of flat styles on drawn ones. The second has other photos and pairs of styles, and was first scored after most of the tuning.
A tone is lost if over 200 pixels, in areas of 7×7, differ by 0.045 after a blur. That also counts dense lines that became cleaner.

| | Pass the check: of 215, of 214 | Lose a tone | With `shading` |
|---|---|---|---|
| Before | 193, 188 | 103, 114 | 43, 41 |
| The second attempt and the stricter washes | 195 | 79 | 63 |
| No halo between stripes, no levels that only edges have, narrower tones, coarser grain | 198 | 69 | 74 |
| **A coarser fit only above 1,900 segments, and the second attempt only for a clear gain** | 206, 199 | 80, 91 | 58, 67 |
| Also count a wrong mean of uneven areas (dropped) | 200, 197 | 49, 62 | 99, 105 |

The last row has the best tones by this measure, and turns marker and brush strokes into an airbrush. A second attempt after grain turned pencil into worms, so grain gets none.

The second set has 93.0% and misses the target of 95%. Of its 15 failures, 13 are in the F-score, and those inspected in the first set have gray lines or a wash at its threshold. Marker texture still becomes black,
a mottled gray among dense lines becomes strokes, and diagonal dashes can still merge. Tracing the second set took 46 to 63 ms instead of 40 to 41, in three alternating runs on a loaded machine.

## Checking the marks

The check of the tones passed scribbles for gray bands, and a dark gray without its outline. In a sketch with a gray area, `marks.go` now counts the pixels that are 0.13 outside
the raster's range within 2 pixels, or where the raster is 0.08 darker than the drawing nearby. Above 80, the lines get their measured inks. Above 80 on the tones, there is a second attempt,
which also finds an outline that is only 8% darker than its inside. Above 160, up to five flat tones replace the lines if they pass the same count.

| Tried | Result |
|---|---|
| Count on every dark area | Marker strokes became an airbrush |
| A third attempt with a smaller opening | The bands stayed blurred, with 245 to 269 wrong pixels instead of 254 to 314 |
| A separate pen per background | No gain: the hatch on the paper varies in itself |
| The lower threshold for every outline of the second attempt | A pencil sketch had 3,200 nodes instead of 1,900 |
| 12 equal levels for the tones | 2,700 to 5,100 nodes. With k-means levels, 1,200 to 2,100 |
| Up to 12 k-means levels, unchecked | 39 of the 60 freehand sketches below passed |

A sketch is wrong if over 100 pixels are 0.15 outside the raster's nearby range. All four sets served for tuning. They are new, because the earlier ones were not kept, and the check's three filters ran on NumPy.

| Set | Count | Pass the check: before, after | Wrong | With `shading` |
|---|---|---|---|---|
| Hatch, stripes, fills and their blends | 50 | 50, 50 | 16, 5 | 4, 7 |
| An outline with 70 to 100% of a black fill | 30 | 30, 30 | 0, 0 | 2, 2 |
| Procedural sketches of 14 styles | 56 | 54, 54 | 15, 15 | 8, 8 |
| Four trained freehand styles and their blends | 60 | 55, 54 | 34, 20 | 29, 32 |

The sketch that no longer passes has too many nodes, and 25 wrong pixels instead of 1,712. Lines on paper are not checked, because pens darken them on purpose.
Tracing the last set took 130 to 151 ms instead of 67 to 76, in three alternating runs on a loaded machine.

## Speed

The first Go version took 24 to 38 ms, with the filters on the vector kernels of `nn/kernel`, and radii measured only at the skeleton.
The profile is flat: no function has more than 13%. Distributing ink from every second sample with a packed maximum halved that step (11% to 7%).
Thinning only near the last changes gained nothing, because most lines are thin, and was removed. Allocation is 16%, and an arena for
planes is the next step.

## Libraries

`fpdf` writes the PDF, and `x/image/vector` rasterizes fills. It has no strokes, and its time grows with a shape's bounding box, which
is large for a hatch line, so strokes are covered by their distance. The PDF is not compressed, so that its provenance is in
the first 2 KiB, where `draw` looks before it replaces a file. Its dates are fixed, so that equal requests give equal bytes.

## Nodes, stripes, dashes and time

Three sets have the teachers and partners of 73 new styles, half of them in blends. Many styles have thin gray seams, so these sets are harder than the earlier ones. The second and third were held out,
except that the dashes were found in the second. The check rendered at 2 or 4 times the size instead of 8, and so without its test of sharpness.

| Pass the check | Of 184 | Of 208 | Of 192 |
|---|---|---|---|
| Before | 165 | 178 | 164 |
| The tones' nodes are limited to what the strokes leave of 2,450 | 169 | 184 | 166 |
| **A line with over three short, nearly blank gaps is dashes** | 169 | 186 | 166 |

That is 88% of the held-out sets, and misses the target of 95%. Three quarters of the failures are in the F-score alone. In those viewed, gray lines vary from pixel to pixel around its threshold, and a
stroke has one ink.

| Failed | Result |
|---|---|
| Correct each stroke's ink and width by its rendering, twice | No more pass. The error falls by 0.004, and the lines lose 3% of their ink. |
| Also try thin strokes 15% and 40% darker, at the same mass | 1 more of 392, for two more renderings |
| Skip the second attempt if its tones hardly differ | It runs for half of the sketches and is kept for a fifth of those, but only 7 of the 72 useless ones have similar tones. |

A texture now counts as lost from a range of 0.06 instead of 0.14, which keeps stripes with 20% contrast at periods of 2 to 4 pixels. It changes none of the first set.

| CPU time per sketch, of 372, run at once on a loaded machine | ms |
|---|---|
| Release 2f407166 | 27, 29, 26 |
| Before | 46, 49, 54 |
| After | 44, 39, 43 |

That wins back a third of the loss. Contours are traced once for all fits, a fit stops at the node limit, and flat tones are rejected as pixels before they are fitted, which took the tones
from 17% of the profile to 10%. Both attempts share the silhouette, and the largest planes are pooled. Thinning without branches gained nothing that the profile shows. The rest is the second attempt, and skipping it by
any rule that was tried loses sketches that it corrects.

## Spots, gaps and faint grain

[The bugs](bugs/curves-lose-spots-gaps-and-grain.md) were found by viewing the failures of trained generators on real photos. The check ran unchanged, with SciPy and at 8 times the size.
Over half of the sketches are blends, chosen to be hard. A sketch is wrong if over 100 pixels are 0.15 outside the raster's range within 2 pixels.

| Set; each cell has before, after | Pass the check | Wrong | At most 8 stroke inks | Mean bytes |
|---|---|---|---|---|
| Tuning: 264 of 11 styles | 236, 256 | 63, 28 | 160, 132 | 36,800, 41,800 |
| 204 with 6 further styles and other photos. It was held out at 190, and then served for two changes. | 174, 191 | 46, 26 | 141, 127 | 37,700, 40,200 |
| **Held out: 200 with 6 further styles, other blends and other photos, through `draw`** | 168, 185 | 39, 21 | 106, 81 | 37,800, 39,600 |

That is 92.5%, and misses the target of 95%. The last set first had 186. Viewing it led to one stricter condition, which returned a sketch with blurred marks to tones alone.
Of its 15 failures, 12 are in the F-score alone. Of the four viewed, two have a flat tone at its threshold and look like the raster, one has a hatch there, and one has misshapen dots of 4 pixels.
Nothing was done to move a tone across that threshold, because it would not change what a designer sees. Two failures are halftones with over 800 paths.

| Step, on the tuning set | Pass | Wrong |
|---|---|---|
| Before | 236 | 63 |
| Spots and gaps. They were not measured apart. | 254 | 35 |
| Faint grain, and gaps only from 60 pixels, so that more line styles stay strokes alone | 256 | 36 |
| The choice of lines on light washes | 256 | 28 |

Tracing the last set took 90, 80 and 86 ms per sketch instead of 73, 69 and 72, alternately on a loaded machine. `draw` of 40 SVG files took 6.0, 6.9 and 6.1 CPU-seconds instead of 5.8, 6.3 and 5.5.
The median file grew from 32 to 36 kB. A third of the files change. Two trade-offs remain:

- Spots exceed the 800 paths if those within them leave the ink clearly distorted. A halftone with a hatch was unrecognizable otherwise.
- Some sketches of faint grain had been tones alone, with about 10,000 nodes. They now have an outline stroke and fit the limit, with a coarser grain in SVG and PDF files.

| Failed | Result |
|---|---|
| Spots also from a distortion of 0.75, if the lines have measured inks | No more pass, and a pure stipple gets up to 158 wrong pixels instead of 12 |
| Spots for every cross-hatch | A clean one had 127 strokes instead of 32 |
| No spots if the lines are long | Black dots on gray rules were lost. Only spots as dark as two lines now count as crossings. |
| k-means levels for all grain | The darkest marks were lost, and two more sketches failed |
| Further attempts, and not only the choice of lines, on light washes | Hatches became coarse tones, and two more failed |
| The measure of stripes for longer periods | It kept faint stripes of 3 pixels, and turned 3 good hatches into tones alone |

Of 21 synthetic grains, 1 instead of 8 has over 20 strokes. It has a high contrast, and is no faint one.
