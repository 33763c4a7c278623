# A refresh just after new pairs used the previous revision

refresh-before-update, a lead of an independent tester (a model).

- **Symptom.** The refreshed mix was outdated at its completion.
- **Cause.** Mixes use the previous revision while the one-time training is updated, and a partner was not told that a mix is a refresh.
- **Fix at the requester.** The generator of a refresh or a retry waits for the update of each of the studio's own styles, and the mix says
  so. The wait ends if the update fails, and after at most two updates if pairs keep arriving.
- **Fix at a partner.** From feature level 3 the request has `is_refresh`. The partner runs the same wait before its first round, and pauses
  the mix meanwhile. The wait belongs to the mix, not to a round: the pause can end the round's work, and a restarted wait would have no bound.
- **Rejected.** Waiting only before the final head: the rounds train the head too, so it would name a revision from which it had learned little.
  Waiting in every mix: each added pair would delay all of a studio's mixes.
- **Tests.** `TestRefreshWaitsForTheTrainingOnTheStudiosNewPairs`, `TestRefreshWaitsForTheTrainingOnAPartnersNewPairs` and
  `TestLevel3StoresDesignerIDAndRefreshAndAllowsRepeats`.
- **Cost.** Such a mix ends later by the rest of the updates, and each partner scans its data set once more. The coordinator and the cohort
  learn that a mix repeats an earlier one, but not which. A partner whose agent or cluster is not upgraded behaves as before.
- **With two or more partners,** the others are a quorum, so the rounds can end during the wait. The partner then trains its whole head on its new
  revision in one catch-up round, as any late member does. In three such refreshes with `sketch16-v2`, its held-out error was 0.067, 0.065 and 0.061.
  With the same revisions and all 11 rounds it was 0.061, 0.059 and 0.063. This stays: the mix has the requested revision and weight.
