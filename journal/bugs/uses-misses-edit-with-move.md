# `studio uses` understated for a pair that was edited and moved between two imports

edited-and-moved. Found by a model that reviewed the earlier fixes.

- **How it showed.** The new path listed none of the earlier mixes, and the answer looked complete. The old path listed them.
- **Cause.** The pair's ID and its path both change, so it equals a deletion and an unrelated addition. The query assumed the latter.
- **First fix.** The answer names as uncertain every other mix that used a pair which is in no style now, or whose style awaits an import.
- **Second fix.** The histories hold the digests of both files of each pair. A pair follows each one that had its photo or its sketch and is in no style now. The first import after an upgrade adds the digests. Each pair adds two numbers to its history.
- **Still open, if both files are edited.** An edit of a side-by-side file counts as that too. The disk then has the same bytes as after a deletion and the addition of an unrelated pair, so no function of the files answers both cases exactly. The mixes stay uncertain.
- **Rejected.** Linking every added pair to every deleted one, or to one of the same file name, would name holders that received nothing. Inodes do not survive an editor's save or a copy.
- **Cost.** One more pass over the histories per query. A plain deletion or edit also causes the notice. The holders of an uncertain mix are listed only for the old path.
- **Test.** `TestRevisionOfAnEditedAndMovedPairIsUncertain`, `TestUsesNameTheMixOfAPairThatWasEditedAndMovedAsUncertain`, `TestUsesFollowAMovedPairWithOneEditedFile`, and for the open case `TestKnownBugUsesMissAMovedPairWhoseFilesAreBothReplaced`.
- **Listed as a limit.** A redrawn sketch with its old photo in another style likewise equals a deletion and another designer's tracing.
