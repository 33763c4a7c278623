# An upgrade silently exchanged a style's photos and sketches (review-fourth/07, review-sixth/02)

Found by a developer (a model), who upgraded agents of 178d49d that had a shared style in `trainA` and `trainB`.

**How it showed.** One side had pale garments with dark piping on a gray backdrop, and the other had paintings in several colors. 178d49d read them
correctly. After the upgrade the style was `ready` and still shared, with the paintings as its photos. The only sign was that its mixes were outdated.

**Cause.** Each import guesses the sides anew, and the rules had changed. By the code, added pairs could change a guess too.

**Fix.** The thresholds are unchanged. A pair's ID depends on the order of its sides, so the styles' histories already record each earlier guess. If a layout
does not name its sides, and a history last had one of its pairs (now half of them; see corrected-pair-stops-style.md) the other way round, the style has no pairs and a problem that says why. That
outlasts a restart and a move to another style. Named directories decide.

**Not chosen.** Keeping the earlier sides would keep the swaps of 178d49d. upgrade-stops-unnamed-layouts.md keeps them where the content supports them.

**Cost.** A layout that 178d49d swapped and the current rules read correctly also waits for its rename. `dataset check` has no history, and shows the current guess.

**Checked and unchanged.** A layout that is now refused does not vanish silently: `studio status` and `style list` name the cause, an event reports the problem, and the partner's
finished mix stays complete. After the rename, in both cases, the style had its old revision and its sharing, and that mix was not outdated.

**Open.** A first import can still be swapped or refused.

**Tests.** `TestUnnamedSidesDoNotChangeAfterAnImport`, `TestNamedSidesReplaceThoseOfAnEarlierImport`.
