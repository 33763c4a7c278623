# A refresh of a partner's absent default style waited if the named styles were private (review10-page/02)

- **Found by** an independent tester (a model).
- **Symptom.** `mix refresh` exited with 0, the mix never completed, and `mix partners` still offered the style.
- **Cause.** `removeAbsentStyles` kept all styles if none had a revision.
- **Fix.** It removes a default style that is reported with the revision of the empty set, and `checkPartnerStyles` refuses it.
- **Rejected.** Refusing every style with an `undersized_revision` would also refuse a partner whose data directory is briefly unreadable.
- **Cost.** A partner that offers nothing else is shown as not sharing.
- **Remainder.** The profile does not distinguish such a partner from one whose default style keeps fewer than 64 pairs, so a mix with the latter still waits:
  the known issue undersized-partner-default.
- **Tests.** `TestRefreshOfAnAbsentDefaultBesidePrivateStylesFails`, `TestKnownBugRefreshOfAnUndersizedDefaultStyleIsAccepted`.
