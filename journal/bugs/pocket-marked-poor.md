# A well-drawn pocket was marked `poor`

Found by a developer (a model) who measured the teacher's speed. No release had it.

- **How it showed.** A square pocket on real photos was marked in 4 of 6 trainings, for "too little of a mark that most drawings have".
- **Cause.** The verdict's template search learned one exact corner. The drawings match it by 0.96, and a generator's rounder corner by about 0.8. Seams match a lost mark's
  template that well somewhere in a sketch, so the best match alone cannot tell the two cases apart.
- **Fix.** A template no longer counts if the sketches match it near the position at which their drawings have it. [The verdict's entry](../verdict.md#marks-that-are-present-but-inexact) has the figures.
- **Cost.** A borderline zipper, which a partner draws at the right position but inexactly, lost its mark.
- **Test.** `TestPocketWithRoundCornersIsNotLost` had a loss of 1.03 without the fix.
