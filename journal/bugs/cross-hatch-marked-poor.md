# A well-drawn hatch that becomes a cross-hatch was marked poor

Found by a tester (a model), and explained by another. Judgements of sheets are model-labelled.

**How it showed.** A style whose hatch becomes a cross-hatch toward one side had "too little of a mark" at that side, although its sketches looked like its drawings. Release 2f407166 has no template search.

**Cause.** The search has a scale of 128 pixels, at which a cross-hatch has a period of about 4. Its shape there depends on its offset from the pixels. Drawings have every offset, but a generator rounds the period and
moves its pattern by whole pixels. The exemption for patterns needs 120 similar windows, which a part of a garment does not have at that scale.

**Fix.** If both the drawings and the sketches have a regular pattern, the scales of 128 pixels blur by 0.9 instead of 0.6. The verdict of any other style is the same as before.

| Trainings on real photos, judged with both blurs | Marked before | With a blur of 1 |
|---|---|---|
| Well-drawn, at 256 pixels | 3 of 6 | 0, up to 0.36 |
| Well-drawn, at 128 | 4 of 4 | 0, up to 0.49 |
| Rings or crosses on such hatches, which were lost, at both sizes | 8 of 8 | 8 |

A blur of 0.8 left 0.88, and 1 lowered one lost mark from 1.15 to 0.95 for the teacher, so the blur is between them. It would also unmark a wrong chevron and wrong small crosses, which are below the limit for a regular
pattern. Both values were chosen on these trainings. The blur costs no measurable time.

Through real agents, two such styles at both sizes were marked in 3 of 4 mixes before, in 0 of 4 now, and in 0 of 4 with 2f407166.

**Failed.** Shifting the sketches by one pixel moved the losses between 0.29 and 1.14, without lowering them.

**Test.** `TestHatchThatBecomesACrossHatchLosesNoMark`.
