# A removed studio showed other studios' mixes as failed, without an event

A lead of an independent tester (a model).

- **Symptom.** After `admin studio remove` and a new join, mixes that had ended `partial` stayed `failed`, and no `studio_dropped` was reported.
- **Cause.** An agent whose key is revoked ends its records itself. It did not record its own drop, and a final record never changed.
- **Fix.** It records the drop, and says that the mix may have continued. After a new join, the coordinator's final status replaces that
  record. The list cursor stays below such a mix until it has ended.
- **Also.** A mix that the coordinator does not know was blamed on a restore, although it may only have expired. The reason names both.
- **Test.** `TestRemovedStudioReportsItsDropAndAfterARejoinTheOutcome`.
- **Cost.** This one kind of `failed` record changed its state, which broke a promise: see failed-mix-becomes-partial.md.
