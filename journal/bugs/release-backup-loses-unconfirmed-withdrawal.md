# The restore of a release's backup ignored its unconfirmed withdrawal

review5-home/01 and 06, found by an independent tester (a model). The fix in 00a66f5 was incomplete.

- **How it showed.** Under 178d49d and during an outage, a disk image was taken, the owner withdrew a style and wrote a backup. After that backup
  was restored into the image, a partner's new mix received the style (01). Conversely, the manual promised that a later sharing stays, but a
  backup with only a local mix withdrew it (06).
- **Cause.** A home with the backup's mixes and newest ledger entry kept its consent, unless the backup had `sharing-pending`. No backup has that
  file, and the ledger does not grow in an outage. The test passed because its archive, unlike a real one, included the file.
- **Fix.** The exception is gone, also from the manual. For every backup that is not in the home's history, the home keeps what both consents
  allow, and the restore says so. The result of 06 is therefore the documented one.
- **Rejected by reasoning.** Other evidence of the order: the image, and a home that has shared the style again, can have the same consent and store.
- **Cost.** The first restore of a release's backup withdraws what the home has shared since, which ends the live mixes that need it. The owner
  can repeat `studio share` after the agent's start, or avoid that with a new backup after the upgrade.
- **Test.** `TestBackupThatPredatesTheHistoryRestrictsTheConsentWhateverTheLedgerHas`. It replaces
  `TestLedgerOrdersOnlyTheConfirmedConsentOfABackupThatPredatesTheHistory`, which required the exception.
