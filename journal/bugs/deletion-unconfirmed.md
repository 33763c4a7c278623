# A deleted mix returned after the loss of the home

flaky/02. Found by an independent tester (a model).

- **Symptom.** `TestRejoiningKeepsApprovalAndDeletionsAndSetsTheSharing` listed the deleted mix in 1 of 6 runs on a loaded host.
- **Cause.** `mix delete` returned before a background loop had told the coordinator, so an agent that stopped at once never did.
- **Fix.** The call waits up to 5 s for the coordinator. The loop still repeats an unconfirmed deletion.
- **Test.** `TestCoordinatorKnowsOfADeletionWhenTheCallReturns`. The test that failed is unchanged.
- **Cost.** One commit per deletion, or 5 s during an outage. A deletion during an outage is only in `identity/` until the agent
  reconnects.
