# A restored account owned the mixes of a later account of its name

review2-backup/07, found by an independent tester (a model).

- **How it showed.** Two accounts of one name were removed in turn. A restore returned the first, which could delete the second one's mix.
- **Cause.** Only `AddAccount` applied the mixes of removed accounts.
- **Fix.** A removal records the mixes that the account owned under its ID. A restored account owns no other mix of a removed one.
- **Rejected.** Excluding all mixes of that name: an account that was removed by mistake would return without its own.
- **Test.** `TestRestoredAccountOwnsItsMixesAndNotItsSuccessors`.
