# A home that had merged a backup refused the studio's backups later

A lead of an independent tester (a model).

- **Symptom.** A new home joined after the authority was replaced, ran its agent and merged a backup. It then refused the studio's backups from
  before the replacement. After the loss of its store, its key or its profile, it also refused the backup that it had merged. It accepted those that it had written.
- **Cause.** That home names the consortium by the new authority, and the backups name it by the first. A backup took the home's ID only if the home had
  credentials of the backup's authority and a store.
- **Fix.** It also does if the home has generators of that ID, if a home without credentials has a store with the ID of the backup's authority, or if the
  two have a sealing key in common and their certificates have no different origins.
- **Rejected.** Giving the home the first ID: that rewrites every generator in place, and the home's own backups would have the same problem.
- **Limit.** A home without credentials still refuses a backup from before the replacement. Restore a later one first.
- **Test.** `TestHomeWithoutTheFirstConsortiumIDAcceptsItsBackups`, `TestCommonSealingKeyAdmitsNoBackupOfAnotherConsortium`.
