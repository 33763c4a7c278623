# A restored cluster did not tell a removed studio of its removal

operator6/01, found by an independent tester (a model).

- **How it showed.** A studio joined again after a backup, and was removed. The restored cluster refused its key as unknown, so its live mixes never
  ended, and `studio leave` and `studio share none` failed. The replaced key got the removal's answer instead, with the style holders.
- **Cause.** The restore repeated the removal on the backup's key. A recovery did the same on the survivor's.
- **Fix.** The roster holds the key that a removal has ended. A restore and a recovery both set it. Commands without that field apply as before.
- **Rejected by reasoning.** The last key of the studio's history: it may have been revoked before the removal, and a revoked key must learn nothing.
- **Cost.** One fingerprint in the roster for each removed studio.
- **Limit.** A roster of an earlier release lacks the field, so the backup's key stays the removed one.
- **Tests.** `TestRepeatedRemovalAnswersOnlyTheKeyThatTheOriginalOneEnded`, `TestRestoreAndRecoveryTakeTheRemovedKeyFromTheNewestRoster`.
