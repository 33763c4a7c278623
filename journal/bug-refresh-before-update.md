# A refresh just after new pairs used the previous revision

refresh-before-update, a lead of an independent tester (a model).

- **Symptom.** The refreshed mix was outdated at its completion.
- **Cause.** Mixes use the previous revision while the one-time training is updated.
- **Fix.** The generator of a refresh or a retry waits for the update of each of the studio's own styles, and the mix says so. The wait
  ends if the update fails, and after at most two updates if pairs keep arriving.
- **Test.** `TestRefreshWaitsForTheTrainingOnTheStudiosNewPairs`.
- **Open.** A partner is not told that a mix is a refresh, so it still sends its previous revision, and the mix is correctly marked outdated.
  Telling it needs a new field of the replicated request, and was not attempted. Test:
  `TestKnownBugRefreshDoesNotWaitForTheTrainingOnAPartnersNewPairs`.
- **Cost.** Such a mix ends later by the rest of the update.
