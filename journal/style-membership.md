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
- **A directory in which most sketches are copies holds its other first pairs.** Of 157 sketches whose private versions had a page border, resemblance
  missed 5 in one run and 13 in another. The first attempt held those with a private pair's photo, and left 4: a shared style waits only for the private
  sketches, so most of their photos had no digest yet.
- **Admitting only sketches let any photo join a shared one.** A new photo is now judged like an unknown sketch, under a key of both images, and the
  style's digest covers the photos. Making the pair the unit was rejected: a private sketch would return under each new photo. The first fix
  skipped private styles, so withdrawing a style and sharing it again released the photo. Random sequences on real processes found that.
- **An undeclared pix2pix pair keeps its content ID,** and each of its images gets a waiting assignment as a possible sketch. Guessing the side
  instead would change every key at the declaration, and a style without its earlier sketches becomes private.
- **A new subdirectory waits an hour only beside a less shared definition.** With the delay everywhere, a refresh missed the season that a designer
  had just copied. The owner who keeps subdirectories private is the one who is likely to add another.
- **A replaced definition receives no returned line.** Permanent IDs took a new `client.txt` with one old pair for the same style. If another
  hand-written definition has one of its lines or sketches, the lines go to a new private style.
- **A style's first pairs enter together.** The first version admitted them as they were decoded, so the later directories counted as new and waited an hour.
- **A style without a committed pair trains on its uncommitted ones,** and uploads nothing, so that own mixes need no coordinator.

## How a hold ends

Six scripts on real processes showed holds that ended without a release. The code had no rule for it: a hold was one input of the comparison of two styles'
recipients, which a private style skips and a removed style ignored. The generated tests ran no style command, and never added to an empty style.

- **`findOpenHold` precedes every other rule,** and reads neither a command nor any sharing. The cost is a release in a private style. Letting an existing private
  style end a hold was rejected, because a rename of `styles/NAME` looks the same.
- **One case is ambiguous:** a private original is renamed while its copy is held elsewhere. The pair that has left its style in that scan is taken for the one that appears.
- **A directory belongs to a style only through a drawing that was admitted there.** Reading the state before the scan was not enough, because the next scan finds the copy
  recorded. So a location stores `is_relocated`. At first a rename counted too, and on real processes one stray copy among 80 renamed pairs held every addition.
  A directory now keeps its drawings if all its pairs leave it for a new one. One that is merged into a held directory, or moved below one, does not.
- **First pairs are those of the studio's first scan,** and a waiting assignment stores `is_addition`. Both fields are optional: without them, older records mean what they meant.
- **2,500 longer sequences found two more cases:** `style add` took an addition that still waited under the policy, and a pair that its style had never used
  returned to it past a copy in a private style.
- **The same 2,500 sequences of 40 steps then failed three times,** and each time the product was wrong and the oracle right: [an overwritten sketch](bugs/overwritten-sketch-returns-in-a-pause.md),
  [an earlier hold](bugs/earlier-hold-undoes-withdrawal.md), and [two copies of a held photo](bugs/held-photo-copies-never-settle.md).
- **A private style compares new pairs only with holds that disappeared within an hour.** Comparing with all of them would hold a designer's own tracing of any held photo,
  so an edited copy of a pair that stays held is a known issue.
- **A wrong guess:** that the check for a renamed definition around a held pair had become redundant. Without it, the rename counted as the pair's return.

`TestNoStyleCommandOrFileChangeEndsAHold` runs 400 sequences against an oracle that only remembers where each drawing was made. On 2f407166 it fails in the first
sequence, and so do 17 of the first 22 directed cases. In one run each on a busy machine, `BenchmarkDecide` took 71 instead of 65 ms unchanged, and 274 instead of 316 ms for an addition.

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

### Local edits

One long stroke outweighs a thin drawing in both hashes. The signature therefore also has 16 bits for each of 64 tiles, and a sketch that keeps
enough of an original's inked tiles is an edit. Found before and after, with half of each style private:

| Sketches | One long stroke | Three | An erased ninth | Stroke, half size | Stroke, crop | Unrelated held |
|---|---|---|---|---|---|---|
| Drawn by people (QMUL Shoe-V2, three synthetic pens), of 150 | 70, 150 | 13, 129 | 2, 150 | 64, 142 | 67, 67 | 2, 2 of 3,321 |
| 10 freehand styles, of 500 | 238, 500 | 89, 445 | 3, 492 | 260, 480 | 250, 250 | 0, 0 of 1,080 |
| Polygons, of 50 | 0, 50 | 0, 47 | 7, 50 | 0, 39 | 1, 1 | 0, 0 of 2,000 |
| 8 procedural styles, of 400 | 15, 355 | 0, 352 | 1, 347 | 0, 138 | 0, 0 | 1, 2 of 4,000 |

With 10 or 64 private sketches, 6 of 7,584 unrelated procedural ones were held, and none of the others. The shoes come from many hands, so
no set of one person's drawings was tested. The procedural styles and four freehand ones were not those on which the constants were chosen.

The first version let tiles differ in 2 bits and allowed 8 similar sketches. It found nearly every edit of a drawing, and held up to half of the unrelated
procedural ones, which share parts of a template. Requiring equal hashes cut those false holds from 795 to 161 of 3,584, a single similar sketch to 33, and 55% of the tiles
instead of 40% to 4. A signature takes 0.35 ms at 256 pixels, and a search 2 to 3 times as long as before: 0.24 s for 2,000 among 2,000.

### Crops in small and template-based styles

A style below 16 sketches, or from templates, matched no crop at all. `findCropped` accepts a distance of 100 around the ink if no second sketch is within 3 times
that. Data: 8 procedural styles of 600 and 3 freehand ones of about 160, with 10, 64 or half of each private. The limits were chosen on this data.

| Distance, ratio | Procedural crops, of 880 | With a stroke too | Unrelated held, of 11,408: beside the shared sketches, and alone | Freehand crops among 10, of 30 |
|---|---|---|---|---|
| Before | 0 | 0 | 5, 12 | 0 |
| 100, 4 | 684 | 24 | 12, 66 | 19 |
| 100, 3, as implemented | 749 | 54 | 19, 111 | 19 |
| 100, 2 | 803 | 127 | 66, 305 | 19 |
| 200, 1.5 | 836 | 442 | 261, 1,574 | 27 |
| 380, 1.15 | 861 | 653 | 872, 5,698 | 29 |

No rule held an unrelated freehand sketch. A stroke with a crop stays open: 32 of 150 freehand ones are found, and 63 by the loosest rule. Tiles that are aligned to the
ink were not built: a stroke moves the ink's centroid, and deleted sketches cannot get a new signature.

## Cost

A signature takes 0.4 ms. `BenchmarkDecide` has 10,000 shared and 10,000 private pairs in 15 styles. In single runs on a busy machine, the first
decision took 1.6 s, an addition 0.16 s and an unchanged scan 27 ms. The tests of `styles` take 14 s instead of 98 s.

One run each on real processes, with 16,000 shared and 4,000 private pairs of 128 pixels, one slot, and a load average of 70 to 200 on 32 cores:

| Step | Result |
|---|---|
| First import, in the library alone | 131 s and 160 CPU-seconds, of which decoding took 105 and signatures 7. The agent of 88e3997 took 187 s and 99. |
| Start after the upgrade from 88e3997 | Answers after 1.2 s. The next addition was used after 325 s, because every file is decoded again. No pair was held. |
| Record file | 16 to 20 MB. An addition appends 4 KB, and renaming 2,000 pairs 0.7 MB. |
| An addition, or a hold | 25 to 38 s, most of it the scan interval |
| `studio share`; backup; restart until the first answer | 0.2 to 0.5 s; 1.4 to 1.9 s; 1.0 to 1.2 s |
| Memory | 0.3 GB after a restart, and 1.4 to 2.6 GB once the one-time training runs |

The sketches were random polygons with 12 corners. A first scan held 60 of the 16,000 as resembling a private one, although none was a copy.
The nearest of 4,000 simple outlines is close by chance, so the threshold now follows the median distance between nearest private sketches. That
holds 3. Of 100 polygons it finds 92 instead of 94 crops, and 90 instead of 96 rotations. Two freehand styles of about 430 gave the same results as before.

## Open

- A local edit together with a crop or a new scan moves every tile, so only the hash around the ink can find it. Three prototypes gave the new sketch several such hashes.
  The data was 10 freehand styles, half private, with a stroke of 2% of the sheet's width and a crop of 1 to 5% per side. None held any of 1,077 unrelated sketches.

  | Hashes | Found of 500, straight stroke | Curved stroke | Why it was not built |
  |---|---|---|---|
  | The present ones | 40 | 30 | |
  | 27 or 125 centers and scales | 125, 235 | Not run | 16 KB per sketch, and 125 times the search, for less than half |
  | Ink clipped at 3 levels | 88 | 68 | It gains too little for a new stored signature |
  | Also without the strongest straight line | 353 | 88 | It fits only the test's straight stroke |
- `studio uses` still derives predecessors from the revisions, now also by pixel digest and resemblance.
