# A new account owned the restored mixes of an earlier account of its name

review4-cluster/03, found by an independent tester (a model).

- **Symptom.** A new home added an account, and then restored a backup of 178d49d that had another account of that name. The new account could
  delete that one's mix of own styles.
- **Cause.** A release's mix identifies its account by name. A new account excludes the mixes that the store has when it is added, and a merge adds more.
- **Fix.** The restore adds the backup's mixes without a `designer_id` to the predecessor list of each account of their name that the backup lacks.
- **Cost.** The restored account has a suffix in its name, so only an owner can change those mixes.
- **Test.** `TestAccountOwnsNoRestoredMixOfAnotherAccountOfItsName`.
