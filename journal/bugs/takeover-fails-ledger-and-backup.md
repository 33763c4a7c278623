# `studio ledger` and `studio backup` failed at a takeover

- **Cause.** The client repeats only a response that it has read whole, and it passed these two streams on as they arrived.
- **Fix.** With a standby, it reads a ledger whole, like a generator. The command starts a backup again, at most twice.
- **Rejected.** Reading a backup whole, which has up to 2 GiB per designer. Resuming a ledger after its last printed entry, because the
  successor's ledger can lack entries.
- **Left.** A backup into a pipe still fails, because its first bytes cannot be taken back.
- **Tests.** `TestLedgerListsEachEntryOnceAcrossATakeover`, `TestBackupHoldsOnlyTheSuccessorsArchiveAfterATakeover`.
