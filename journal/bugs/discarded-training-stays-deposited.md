# Partners kept the deposit of a discarded training

Found by an independent tester (a model).

**How it showed.** After the upgrade, a named color style was trained again in full, but a partner's refresh still drew the shortened training.

**Cause.** A deposit of the current revision counted as current whatever its sources, so that a successor's training causes no upload.

**Fix.** One rule, `IsDiscarded`, rejects both the stored training and its deposit. The agent replaces that deposit, and confirms no refresh with it.

**Cost.** One upload per such style and model.

**Tests.** `TestPlan` ("discarded training", "successor's base"), `TestRefreshWaitsForTheReplacementOfADiscardedTraining`.
