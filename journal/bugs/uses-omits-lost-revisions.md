# `studio uses` omitted mixes whose revisions the agent had lost

consent2/02, found by an independent tester (a model), and a lead of that tester about backups.

- **How it showed.** After the loss of a style's history, `uses PATH` listed no mix and gave no notice. A record that was restored from the middle of a mix that had since ended claimed to know all its revisions.
- **Cause.** Only revision 0 counted as unknown, and a revision that no history held matched no path. `trackMix` compared the number of deltas only for a mix that was still live.
- **Fix.** Both cases set `has_unknown_pairs`, so the mix is listed for all pairs with the notice.
- **Test.** `TestMixWhoseRevisionTheHistoryHasLostIsListedForAllPairs`, `TestRecordOfABackupFromTheMiddleOfAnEndedMixHasUnknownPairs`.
- **Cost.** A search of the history for each revision of a listed mix.
