# Recovering a deleted mix in another home failed, and ended all live tokens

- **Found by** an independent tester (a model).
- **Symptom.** The restored home deleted the generator. The live home then ended every token and was stale. Beside a standby, the copy followed the agent or
  served nothing.
- **Cause.** The copy adopted the coordinator's and the agent's deletions, and committed its caution as a total revocation.
- **Fix.** A suspension is never committed. A home that a restore has created keeps its generators until it joins. Beside a standby it serves its own data,
  without contact, until it is promoted. See [merging two homes](../merging-homes.md).
- **Cost.** A home that was moved by a restore shows the mixes that were deleted after its backup. A restored copy cannot replace a lost standby.
- **Tests.** `TestSuspensionCommitsNothingAndEndsWithTheMissingDecisions`, `TestRestoredCopyKeepsADeletedMix`,
  `TestRestoredCopyBesideAStandbyServesItsOwnDataUntilItsPromotion`.
