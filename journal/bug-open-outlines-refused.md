# A pix2pix layout with open outlines is refused

review-sixth/02, found by an independent tester (a model).

**Symptom.** Colored photos beside ink sketches with five folds and no hem line gave no pairs, although 178d49d used them.

**Cause.** Since b2fd517, many lines without a closed outline count as a garment's stripes, and one contrary sign refuses the
layout.

**Fix.** None yet. Letting filled color outvote that sign would take colored paintings of striped white garments for photos, and
train uploads on real sketches. The old bug was worse than this refusal, which names its remedy, so b2fd517 stays.

**Test.** `TestSketchesWithFoldsAndAnOpenOutlineAreAccepted`, an expected failure.
