# Two copies of a held photo were recorded again in every scan

- **Found by** `TestNewDrawingIsSharedAfterAnyHistory`, at 625 sequences of 40 steps.
- **Symptom.** Each scan of unchanged files produced a restriction with two assignments.
- **Cause.** Each copy was judged alone, so the first recorded one location and the second both.
- **Fix.** The pairs are grouped by their images first.
- **Cost.** None known.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`.
