# Strokes had up to 190 grays, and smooth shading became grain

A tester (a model) found both in [the fix of spots and grain](curves-lose-spots-gaps-and-grain.md), by comparing the SVG files of `draw` for further styles and blends.
Judgements of renderings are model-labelled.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hatch on a light wash had 53 to 101 stroke colors instead of 2 or 3, and looked the same. An editor could no longer select it by color. | Measured lines and spots each had their own ink, and more sketches now chose them | Each of the two sets gets 6 k-means grays | `TestStrokesOfManyGraysGetFewInks` |
| 5 of 12 sketches of a smoothly shaded style had ragged bands and about twice the nodes | 20 specks passed for a grain, and any smaller error decided | Grain must lower the squared error by 30%. It lowered that of those sketches by 12 to 20%, and that of the tests' grains by over 70%. | `TestSmoothShadingWithSpecksIsNotGrain` |

| Set; each cell has before, after | Pass the check | Wrong | At most 8 stroke inks | Median inks | Most inks |
|---|---|---|---|---|---|
| The last 200 of [vectorizer.md](../vectorizer.md#spots-gaps-and-faint-grain), which served to choose the number of grays | 185, 186 | 21, 21 | 81, 163 | 56, 7 | 189, 16 |
| Held out: 96 of 6 further styles and their blends | 93, 93 | 9, 8 | 45, 86 | 34, 6.5 | 187, 16 |

7 grays gave about the same results. A first version turned one black stroke among 300 gray ones gray, so a stroke now changes by at most 0.1 (`TestOneBlackStrokeAmongManyGrayOnesStaysBlack`).

**Cost.** The mean ink error is unchanged, but a sketch near a threshold can change its attempt: 6 of the 200 became measurably worse, and a synthetic noise image became tones alone.
Measured lines still have a width each. A blend of a gradient with faint folds still becomes grain in at least 3 of 12 sketches.
