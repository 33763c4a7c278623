# Waiting mixes kept a mix that lacked nothing queued

- **Found by** an independent tester (a model).
- **Symptom.** With 100 waiting refreshes, or 100 mixes that an approval held, a further mix stayed queued although none ran.
- **Cause.** The queue predicted that a mix would wait like the others for the same studio, model and style, whatever they waited for.
- **Fix.** From level 5, refreshes are counted apart, and so is each mix on which an online owner decides. A designer's waiting mixes no longer count
  against her turn.
- **Left.** It remains a prediction. A queued mix that was requested before an approval became necessary starts, and then waits.
- **Tests.** `TestWaitingRefreshesDoNotQueueAMixThatHasItsDeposits`, `TestMixesThatAwaitALaterApprovalDoNotQueueAnApprovedOne`.
