# `style split` left new pairs in the shared style

consent2/15, found by an independent tester (a model).

**Symptom.** During a pause, 100 pairs of a confidential hand were added. The split took only the imported ones, and the shared
style trained on the others after the pause.

**Cause.** The split grouped the last imported revision, which stays usable after additions.

**Fix.** The split first requires a new scan, and is refused while the style's files differ from its last import.

**Test.** `TestCheckImportedSeesPairsThatWereAddedDuringAPause`.

**Cost.** A paused studio must resume before it splits a style whose files have changed.
