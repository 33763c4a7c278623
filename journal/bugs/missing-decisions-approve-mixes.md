# The agent approved waiting mixes when its file of decisions was missing

review-consent/06, review-consent/07

- **Found by** an independent tester (a model).
- **Symptom.** After the loss of `identity/` (06) or the upgrade from 178d49d (07), a mix that the owner had never approved received her style.
- **Cause.** A missing `mix-decisions.json` counted as an upgrade, which approved every mix that was not marked as waiting for approval. A mix
  that was requested before the owner required approval has no such mark.
- **Fix.** The store records that approvals have been imported, so it happens once. The import needs evidence: a contribution, or an
  `approval_requested` event of a mix that no longer waits.
- **Rejected.** Requiring a contribution, which makes mixes that were approved under 178d49d wait again.
- **Test.** `TestMissingDecisionsApproveNoMix`. The upgrade case of `TestApprovalOutlastsLostStateAndAnUpgrade` now also clears the store's mark.
- **Cost.** An approved mix without a contribution is asked for again if its event was lost before the upgrade.
