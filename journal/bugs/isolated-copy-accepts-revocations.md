# A restored copy reported revocations as enforced

Found by an independent tester (a model).

- **How it showed.** In a studio with a standby, `studio account remove` in a restored copy exited with 0, and the agent kept the token.
- **Cause.** The copy never contacts the coordinator, which looked like an outage, and a revocation needs no confirmation.
- **Fix.** Such a copy answers every restriction like a fenced agent.
- **Cost.** None.
- **Test.** `TestRestoredCopyBesideAStandbyServesItsOwnDataUntilItsPromotion`.
