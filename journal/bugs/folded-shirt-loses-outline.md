# A folded printed T-shirt lost its outline (review2-files/04)

Found by an independent tester (a model), in ec4a172.

**How it showed.** Of a folded shirt with a large print on white, only the print was drawn, also by generators that 178d49d had exported.

**Cause.** 15% of each edge of a picture in a margin could be missing, so a shirt with rounded corners passed as a picture, and its print as the garment.

**Fix.** Three corners of a picture must be sharp, in Go and in Python. These are the rectangles taken as pictures before the network runs, of 200
made from real photos at 256 pixels:

| Corner radius in pixels | Before | After |
|---|---|---|
| 0, a picture in a white, black or cream margin | 193 | 187 |
| 3, fabric on white | 197 | 91 |
| 4 | 197 | 9 |
| 6, 8, 12 and 20 | 195 to 199 | 0 |

**Failed attempts.** Comparing a corner with its edges alone passed 75 at a radius of 20, where both are margin. Comparing it with the interior too
kept only 168 pictures.

**Cost.** 3% more photos with a margin, and all whose picture has rounded corners, are drawn as a rectangle, as in 178d49d (files/05).

**Test.** `TestFoldedShirtWithALargePrintIsAGarment`.
