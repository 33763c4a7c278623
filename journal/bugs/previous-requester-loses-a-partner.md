# A requester of 2f407166 lost a partner that had withdrawn nothing

Found by an independent tester (a model).

- **Symptom.** Its mix failed after an earlier mix was deleted, a third studio shortened its list, or the partner's directory was missing for seconds.
- **Cause.** Such an agent discards a generator only if its mix loses a member, so the coordinator dropped every partner of an ended origin, and each one whose deposit had ended.
- **Fix.** Without `can_discard_generator`, a requester may reuse only a generator that the mix's own deposits have shaped, so its completion ignores the origins. A partner stays
  if it has deposited the same revision again, and the completion waits for one that has not connected since a recovery.
- **Not covered.** The partner is dropped if its deposit is still missing at the completion, or if a mix from before feature level 5 has an ended origin. The agent would otherwise
  draw what may be withdrawn.
- **Cost.** Until its upgrade, such an agent trains a partner's generator again for a cohort that lacks one of the origin's partners.
- **Test.** `TestCompletionWithoutAReplacementCountKeepsAConsentingPartner`.
