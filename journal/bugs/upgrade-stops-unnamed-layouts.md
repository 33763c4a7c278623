# An upgrade stopped pix2pix layouts, and a first import took paintings as photos (review-sixth/02, review-fourth/07)

Found by an independent tester (a model). open-outlines-refused.md, paper-tones-swap-sides.md and upgrade-flips-sides.md have the earlier attempts.

**How it showed.** An agent of 178d49d had shared styles of 70 real photos with hatched sketches, in `trainA` and `trainB` and side by side. After the upgrade
they had no pairs. The message told the owner of side-by-side files to put them in `photos` and `sketches`, and the warning that followed said to put them back.

**Cause.** The history could only refuse a guess, and never decide one. On a first import, almost every swap had as its "sketches" a side whose lines were
neither on bare paper nor around a wash.

**Fix.** If the content does not decide, the sides of an earlier import stay, provided that a weaker sign supports them. A first import refuses the combination above,
unless the other side has varied fabrics with weaker lines. Both messages say to cut side-by-side files.

**Measured.** 35 kinds of photo and 126 kinds of sketch, 18 techniques on 7 papers, were made from each of four sets of 15 real photos. The rules were chosen on
two sets. These are the 8,820 layouts of the other two, at 256 and 96 pixels. Many are deliberately confusing. The 3,420 ordinary ones have neither white garments nor dark or brown paper.

| Import | Correct | Refused | Swapped | Ordinary: correct | Refused | Swapped |
|---|---|---|---|---|---|---|
| 178d49d | 4,713 | 0 | 4,107 | 2,788 | 0 | 632 |
| First, before | 2,244 | 6,252 | 324 | 1,777 | 1,628 | 15 |
| First, now | 2,168 | 6,605 | 47 | 1,708 | 1,712 | 0 |
| After 178d49d, before | 1,896 | 6,637 | 287 | 1,537 | 1,875 | 8 |
| After 178d49d, now | 3,822 | 4,883 | 115 | 2,227 | 1,175 | 18 |
| After 178d49d, if its sides always stayed where the content does not decide | 4,709 | 336 | 3,775 | 2,788 | 224 | 408 |

On the real binaries, both styles above keep their revision and sharing, and a new mix completes. Cut files are new pairs, so a style in its own directory
becomes private, and the pairs of a private definition stay out of the default style until its line is corrected.

**Failed attempts.** The last row is the only rule that keeps every data set working. It also keeps 92% of the swaps of 178d49d, whose real sketches would go on
reaching workers. Keeping the sides unless the photos have an outline or the stronger lines still kept 1,433 of 3,706 on the tuning sets. Refusing every side with lines that are not on bare
paper lost 320 correct layouts there, instead of 50.

**Cost.** A first import reads 3% fewer layouts. An ambiguous layout is hashed until an earlier pair is found. After an upgrade, 10 more ordinary layouts keep a swap, with a warning.

**Open.** 891 of the 4,713 layouts that 178d49d read correctly still wait for a rename. The swaps that remain on a first import have white garments with checks or piping.

**Tests.** `TestEarlierImportDecidesSidesThatTheContentConfirms`, `TestAmbiguousSidesKeepThoseOfAnEarlierImport`,
`TestPaintingsAreNotTakenAsPhotosOfShadedGarments`, `TestRemedyForSideBySideFilesIsToCutThem`.
