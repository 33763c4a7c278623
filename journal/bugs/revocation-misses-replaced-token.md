# A revocation missed the token that the other home had replaced, and a permission reached a suspended worker

Found by an independent tester (a model).

- **How it showed.** A promoted standby revoked a worker and removed an account, whose replacements from the other home then worked. There, `worker allow-sketches` for a new worker
  also allowed a denied, suspended one of that name.
- **Cause.** The owner names a worker or an account, but the commands applied to the keys that the home had, including suspended ones.
- **Fix.** A revocation or a reset also records the name, and each start ends the earlier grants under that name. A denial of sketches does the same in the log's order. A permission applies only
  to the newest admitted worker. Tokens keep the name under which they were issued, because a merge renames accounts.
- **The test that disagreed.** `TestRandomRecoveriesLoseAndReviveNothing` expected such a grant to work again after the merge. Its oracle now expects that it has ended.
- **Cost.** The two homes' clocks order a revocation and a grant that did not know each other. With a wrong clock, a later token can end, or an earlier one stay. Each revocation adds a small record.
- **Tests.** `TestRevocationEndsAnEarlierReplacementThatArrivesLater`, `TestDenialEndsThePermissionOfAMissedWorkerOfThatName`.
