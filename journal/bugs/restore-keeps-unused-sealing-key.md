# A start before the restore changed the sealing key

operator3/06

- **Found by** an independent tester (a model).
- **Symptom.** After a join, one start of the agent and a restore, partners needed `--accept-new-key`.
- **Cause.** The start created a key, and the merge always kept the home's key current.
- **Fix.** A new key has `is_unused` until the first request. The backup's key takes precedence over an unused one.
- **Rejected.** Always preferring the backup's key, which changes the key a second time for partners that have accepted the new one.
- **Test.** `TestRestoreReplacesAnUnusedSealingKey`. `TestMergedKeyringKeepsItsKeyAndOpensOlderMixes` now marks its key as used first.
- **Cost.** An optional field, and one durable write before a studio's first request.
