# A shared default style was not listed if it shrank before it became absent (review10-page/04)

- **Found by** an independent tester (a model).
- **Symptom.** `style list` omitted the style, which was still shared, and a mix started from a private style.
- **Cause.** `IsDefaultStyleMissing` counted only the pairs of the latest revision.
- **Fix.** It counts those of the last revision that could train and of all later ones.
- **Cost.** A shared default style that was deleted in steps is listed until `studio share none`, like one that was deleted at once.
- **Test.** `TestDefaultStyleThatShrankBeforeItsAbsenceIsMissing`.
