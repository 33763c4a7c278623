# A recovery let a partner draw a withdrawn style again (admin/03)

Found by an independent tester (a model).

**How it showed.** After `cluster recover` with a lagging survivor, the coordinator listed a withdrawn style as shared, and a partner drew it until the owner's agent returned.

**Cause.** A recovery took no consent from the rosters, and the partner's agent believed a catalogue that the owner had not confirmed.

**Fix.** From feature level 5, a recovery intersects each consent with the later ones of the home's rosters. The catalogue marks a studio that has not reported
in this generation, and a partner keeps a stored withdrawal while that mark lasts. The second rule also covers a restore without the newest roster.

**Cost.** A style that was shared again just before a rollback draws at a partner that missed this only once its owner connects.

**Tests.** `TestRecoveryRepeatsOnlyTheLaterRestrictionsOfARoster`, `TestRecoveryKeepsAWithdrawalThatOnlyTheHomeHasSeen`, `TestWithdrawalOutlastsAnUnconfirmedCatalogue`.
