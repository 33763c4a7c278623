# A restore after a join dropped accounts

agent/02 = consent/07, found by an independent tester (a model).

**Symptom.** After `studio join` and then `studio restore`, an account that kept no photo or blend was gone, and its holder could
no longer change her mixes.

**Cause.** The restore merged only the accounts that had a directory in `workspaces/`.

**Fix.** Every archived account returns without its token, as does the built-in owner's default style. The same branch also
dropped limits, descriptions and enabled models. They now return if the home has a new key and lacks them. A home that has kept
its key keeps its own, because a missing model file there means that the owner disabled it.

**Test.** `TestRestoreAfterAJoinReturnsEveryAccountAndSetting`.

**Cost.** Removed accounts returned too, until [restore-returns-removed-account.md](restore-returns-removed-account.md).
