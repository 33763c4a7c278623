# Explicit style membership

## Problem

Release 88e3997 identified a pair by the bytes of both files, in a JSON file with ten maps. A new text chunk in a photo made a private pair a new
drawing, and an older copy of the home lacked the holds. Scripts on real processes showed a partner receiving both.

## Design

`membership.Decide` is a pure function from the log's state and a scan to one restriction, and one widening per style. The unit is an assignment
of a sketch to a style: waiting, assigned or held, and present or absent.

- **Pixel digests alone fail during a pause,** because decoding needs a slot. A pair is assigned under its cheap content ID first, and rekeyed when
  it is decoded. The migration uses the same step, so it reads no image.
- **A stale home can take a shared style for private.** So the fold, and not the writer, ensures that a restriction admits nothing.
- **Style IDs are a name and a generation.** With random IDs, two copies of a home would create two styles for one directory.
- **A common photo holds only additions.** Designers draw the same garments, so it would otherwise hold a whole style at its first scan.
- **A style's first pairs enter together.** The first version admitted them as they were decoded, so the later directories counted as new and waited an hour.
- **A style without a committed pair trains on its uncommitted ones,** and uploads nothing, so that own mixes need no coordinator.

## Resemblance

Data: 4 freehand styles of about 535 sketches, generated from real garment photos, and 6 procedural styles of 1,500 at 128 pixels. No sketch that a
person drew was tested. Correlations of high-pass thumbnails, with the range over the styles:

| Thumbnail | Highest unrelated, freehand | Highest unrelated, procedural | Median after a 5% crop, freehand |
|---|---|---|---|
| 32, whole sheet | 0.31 to 0.43 | 0.97 to 1.00 | 0.69 to 0.79 |
| 64, whole sheet | 0.19 to 0.28 | 0.86 to 0.99 | 0.18 to 0.40 |
| 32, around the ink | 0.26 to 0.41 | 1.00 | 0.98 to 0.99 |

No fixed threshold suits both kinds. Accepting 0.6 around the ink when at most 8 sketches are that close failed on small procedural styles: it held
3 to 6 of 10 unrelated sketches, and 5 to 13 of 64. The threshold now applies only if the private style's own sketches rarely resemble each other.
Otherwise a copy needs 0.98 on the whole sheet. With half of each style private, that held 0 of 5,573 unrelated sketches. Found, of 100 per style:

| Edit | Freehand | Procedural |
|---|---|---|
| JPEG, half size, or another model size | 100 | 100 |
| One more stroke | 100 | 1, 58 and 93 to 100 |
| Cropped by 5%, or padded | 99 to 100 | 0 |
| Rotated by 3° | 66 to 96 | 0 |

A triangle filter for the sheet found more strokes (24 and 93 to 100), but only 1 to 15 at another model size, so a box filter replaced it.

## Cost

A signature takes 0.4 ms. `BenchmarkDecide` has 10,000 shared and 10,000 private pairs in 15 styles. In single runs on a busy machine, the first
decision took 1.6 s, an addition 0.16 s and an unchanged scan 27 ms. The tests of `styles` take 14 s instead of 98 s.

## Open

- Every file is still decoded before a style's first admission. Importing only what training needs must admit the decoded pairs as first pairs.
- `studio uses` still derives predecessors from the revisions, now also by pixel digest and resemblance.
- A private photo that is put beside an already shared sketch is not held.
