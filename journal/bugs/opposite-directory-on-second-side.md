# A directory with opposite sides was judged only in `trainA`

files6/05, found by an independent tester (a model). 178d49d has it too.

- **Symptom.** With a flat `trainA`, the 20 opposite pairs of `trainB/vendor` were used without a problem.
- **Cause.** 7e63371 grouped pairs by the directory of their first file.
- **Fix.** The directories of both files are judged, and only once if they have the same pairs. The problem names the judged directory.
- **Not chosen.** Grouping by the longer directory. It would no longer judge a flat directory whose counterparts are in subdirectories of fewer than 4 pairs.
- **Cost.** One or more decoded pairs per import for each directory that has no equal on the other side.
- **Test.** `TestOppositeDirectoryIsSkippedIfOnlyOneSideHasSubdirectories`.
