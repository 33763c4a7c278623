# An upgrade kept sketches as the photos (designer4/07, review-fourth/07)

Found by an independent tester (a model). It is a regression of ae068d1; see upgrade-stops-unnamed-layouts.md.

**How it showed.** 178d49d took hatched sketches on varying paper as the photos of a pix2pix layout. After the upgrade they stayed the photos, with a warning,
so uploaded weights were still trained on real sketches. It repeats on the real binaries with white garments.

**Cause.** The guess of 178d49d is "the darker side", so it adds no evidence, and the weak signs decided alone. Most of them also describe sketches: a pale center
on varying paper, the side opposite a bare outline, which can be piping, and varied colors opposite one color.

**Fix.** Each sign was counted by itself, and narrowed until it kept no swap on the tuning sets. A pale side now needs a dark backdrop and no lines. Everything else
is refused, with the cause and the remedy. A first import also refuses bare lines, a faint outline and colored pencil as photos.

**Measured.** 43 kinds of photo and 231 kinds of sketch, 21 techniques on 11 papers, were made from each of five sets of 15 real photos, at 256 and 96 pixels.
The rules were chosen on three sets. These are the 39,732 layouts of the other two; one condition, which removed 4 swaps, was added after seeing them. Most are deliberately
confusing. The 12,768 ordinary ones have neither white garments nor dark, dim or brown paper.

| Import | Correct | Refused | Swapped | Ordinary: correct | Refused | Swapped |
|---|---|---|---|---|---|---|
| 178d49d | 15,866 | 0 | 23,866 | 9,684 | 0 | 3,084 |
| After 178d49d, before | 12,490 | 23,260 | 3,982 | 7,560 | 4,593 | 615 |
| After 178d49d, now | 7,839 | 31,331 | 562 | 6,079 | 6,687 | 2 |
| First, before | 8,510 | 30,557 | 665 | 5,417 | 7,334 | 17 |
| First, now | 8,510 | 30,644 | 578 | 5,417 | 7,350 | 1 |

The earlier import decided 3,364 of the swaps before, and decides 16 now, all with gray shading. A first import would make the others too.

**Cost.** More layouts wait for a rename after an upgrade. With the unchanged real photos, 663 of the 771 that 178d49d read correctly keep working, instead of 713.

**Not chosen.** Never keeping the earlier sides leaves 641 layouts with unchanged photos working on the tuning sets, of the 1,109 that ae068d1 did.
Refusing garments of one tone on a dark or varying backdrop removed 123 of 1,023 first swaps there, but the sets have no such collection to show its cost.

**Open.** 559 of the 578 first swaps have white garments with piping or checks, which give the picture of an ink sketch.

**Tests.** `TestEarlierImportOfSketchesAsPhotosIsNotKept`, `TestFaintDrawingsAreNotTakenAsPhotos`.
