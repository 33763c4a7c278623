# A later backup did not end the access that an older image of the home still allowed

operator4/09 and operator4/04, found by an independent tester (a model).

- **Symptom.** After the newest backup was restored into an older image, a removed account's token, a revoked worker and a disabled model
  worked. After a restore, a join and the restore of a later backup, the first backup's models, limits and description stayed.
- **Cause.** A common TLS or sealing key counted as proof that the home is later. A restore into an empty home recorded no base for its settings.
- **Fix.** One rule orders the two: a home is later only if the backup's digest is in its history. The history is in `identity/`, so an image
  has the history of its own time. Otherwise a home that has a key in common with the backup keeps the intersection of the tokens, sessions,
  workers, models and consents, and the write counts of the memberships are ignored. An intersection is safe in either order. A home without
  a common key has issued everything itself. Every restore records the digests of the models, limits and descriptions as the base of a
  three-way merge.
- **Releases.** Their backups are in no history. At first, a store with their mixes and their newest ledger entry counted as later. That kept the
  ended tokens of an older `identity/` beside a current `state/`. A release records no order of two tokens, so the intersection now applies. An
  exception for the consent lost a withdrawal: see release-backup-loses-unconfirmed-withdrawal.md.
- **Rejected.** Refusing the restore: the owner would start the image with its old access, or lose what the home has gained. Letting the backup
  win: a lost history looks the same, and ended access would return. Timestamps: an image that has run has later ones.
- **Cost.** The tokens, workers, models and sharing that a home has gained end if the order is unknown, also after the loss of the history, and at the
  first restore of a release's backup. An account that the backup has removed stays listed without a token, because a restore deletes no workspace. An image
  keeps its limits and descriptions.
- **Test.** `TestLaterBackupEndsTheAccessOfAnOlderImage`, `TestLaterBackupReplacesRestoredSettingsBeforeAndAfterAJoin`,
  `TestBackupThatPredatesTheHistoryEndsTheAccessOfAnOlderIdentity`. `TestLedgerOrdersABackupThatPredatesTheHistory` required that the store keeps a model,
  which was that bug.
