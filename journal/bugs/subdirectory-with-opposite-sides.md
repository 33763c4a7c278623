# A subdirectory with opposite sides gave its sketches as photos (minority/01)

An independent tester (a model) suspected it from the code. It breaks the promise that no uploaded weight is trained on a real sketch.

**How it showed.** In one style, `trainA/main` had 600 photos and `trainA/client` 70 sketches. `dataset check` took all 670 files of `trainA` as photos,
without a problem or a warning. The agent trained the shared style on them, also after `style add` and `style remove` of that directory. No upload was traced.

**Cause.** A style has one guess per layout, from 15 sampled pairs, of which a fifth may disagree.

**Fix.** After that guess, `removeOppositeDirectories` judges each directory with 4 or more of the style's pairs alone, and skips it with a problem
if `isPhotoSide` holds for the other side. `dataset check` and the agent now use 600 pairs and name `trainA/client`.

**Remainder.** This misses a minority within one directory, a directory with fewer than 4 pairs or undecided content, and one whose first sampled pair
alone points to the style's sides. [A check of single pairs](single-pairs-with-opposite-sides.md) covers most of those. Refusing undecided directories was not tried,
because it takes pairs from valid layouts, such as a directory of white garments.

**Cost.** Each import of such a style decodes one more pair per judged directory, without a cache, and a sample of up to 15 if that pair does not confirm the sides. A correct directory
that the signs misjudge (review-fourth/07) is skipped until the sides are named.

**Tests.** `TestDirectoryWithOppositeSidesIsSkipped` fails without the fix. `TestDirectoryThatIsNotClearlyOppositeKeepsItsPairs` covers a valid layout.
