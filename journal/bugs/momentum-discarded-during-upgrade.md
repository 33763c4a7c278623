# A node of 1dd2685 discarded the momentum of a new model

load3/01, found by an independent tester (a model). 178d49d has it too.

- **Symptom.** During the upgrade from 1dd2685, 12 of 12 registrations with a momentum exited with 0 and stored the immutable model without it.
- **Cause.** Only a newer node refused the request. The old one drops the unknown field.
- **Fix.** `RegisterModel` in the administrator's client reads the feature level, which never falls, and refuses a momentum below level 2.
- **The same mistake elsewhere.** The momentum is the only field of a model, a setting or another stored request of the administrator that
  1dd2685 lacks. The clients already check `requires_unused_id` and the level 2 fields of a mix and a consent.
- **Test.** `TestRollingUpgradeUnderLoadHasAVerifiedHistory`.
- **Cost.** One more read for such a model.
