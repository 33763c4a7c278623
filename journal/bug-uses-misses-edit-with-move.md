# `studio uses` understated for a pair that was edited and moved between two imports

edited-and-moved. Found by a model that reviewed the earlier fixes.

- **How it showed.** The new path listed none of the earlier mixes, and the answer looked complete. The old path listed them.
- **Cause.** The pair's ID and its path both change, so it equals a deletion and an unrelated addition. The query assumed the latter.
- **Fix.** The answer names as uncertain every other mix that used a pair which is in no style now, or whose style awaits an import.
- **Rejected.** Linking every added pair to every deleted one would name holders that received nothing. A link by the unchanged photo needs a digest per file in the histories, and fails if both files are edited. It was not built.
- **Cost.** One more pass over the histories per query. A plain deletion or edit also causes the notice. The holders of an uncertain mix are listed only for the old path.
- **Test.** `TestRevisionOfAPairThatIsEditedAndMovedBetweenTwoImportsIsUncertain`, `TestUsesNameTheMixOfAPairThatWasEditedAndMovedAsUncertain`.
