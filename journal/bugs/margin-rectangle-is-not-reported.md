# A photo with a margin was drawn as a rectangle without a warning (files/05)

Found by an independent tester (a model). pages-and-margins.md and folded-shirt-loses-outline.md have the earlier fixes.

**Cause.** Of 255 real photos with a white, black or cream margin, 26 are not taken as pictures. In 12, the backdrop resembles the margin along an edge or in
two corners. In 14, the network's garment is uncertain or touches the border, as the one that it invents in a plain fabric does.

**Failed attempts at the result.** These are the pictures found among those 255:

| Change | Found |
|---|---|
| None | 229 |
| Half the edges' minimum difference | 231 |
| 70% of each edge instead of 85% | 232 |
| Both | 233 |
| Both, and two sharp corners instead of three | 238 |

None was kept. The gains are small and were measured on the tuning set. The last would also admit the shape of a folded shirt with a straight hem and round shoulders,
whose outline an earlier rule lost.

**What changed.** No pixel does. A `Sketch` has a `warning` if the mask fills 85% of the area inside a plain margin, and `draw` prints it, also in `--json`. The limit was
chosen on the photos above. These were made from 85 other photos:

| Photos | Warnings |
|---|---|
| With a margin, not taken as a picture | 22 of 29 |
| With a margin and rounded corners | 84 of 85 |
| With a margin, garment found | 0 of 226 |
| Unchanged | 0 of 85 |
| Cut out on white | 1 of 84 |
| Rectangular fabric on white, with sharp or rounded corners | 170 of 170 |

**Cost.** The last row is drawn correctly, so the warning asks for a crop only if the photo has a margin. The finder runs a second time for a photo with a rectangle in a margin.

**Later.** The picture search of ../outline-corrections.md finds most of these garments, and the page shows the warning.

**Tests.** `TestRectangleInAMarginIsReportedUnlessItsGarmentIsFound`, `TestColorModelsReportARectangleInAMargin`.
