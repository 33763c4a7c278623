# The merge after a promotion deleted an account and its photos

- **Found by** an independent tester (a model).
- **Symptom.** An account that was removed and added again while the standby was off vanished from both homes.
- **Cause.** The merge took each unknown account or worker with a used name for an unconfirmed repetition, and wrote a final tombstone.
- **Fix.** A merge deletes nothing. Of two accounts of one name, the older is renamed, as in a restore.
- **Cost.** An unanswered `account add` that is repeated after a takeover can leave a second, renamed account, whose token nobody has.
- **Tests.** `TestMergeKeepsBothAccountsOfOneName`, `TestRandomRecoveriesLoseAndReviveNothing`.
