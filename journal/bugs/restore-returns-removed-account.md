# A restore returned a removed account

A lead of an independent tester (a model).

- **Symptom.** After `studio backup`, `studio account remove` and `studio restore` in one home, the account was listed again, without a
  token. Its deleted workspace returned too.
- **Cause.** The restore added every account that the home lacked. The home recorded a removed account's ID only if it had mixes, and the
  restore did not take that as a removal.
- **Fix.** `owned_mixes` in `accounts.json` has a key for every removed account. The restore skips those accounts and their workspaces.
  It also takes over the keys of a backup, so an earlier backup that is restored afterwards returns none.
- **Rejected.** Taking every missing account of a home that continues the backup as removed: a lost `accounts.json` looks the same.
  Removing an account of the home because a later backup records its removal: a restore deletes no workspace.
- **Cost.** A restore no longer undoes a mistaken removal in the same home. A removal by an earlier release left no record, so that account
  still returns, without a token (release-account-removal, open): the home equals an image from before the account was added. See
  `TestKnownBugRestoreReturnsAnAccountThatAReleaseRemoved`.
- **Test.** `TestRestoreReturnsNeitherARemovedAccountNorItsWorkspace`. `TestRestoredAccountOwnsItsMixesAndNotItsSuccessors` relied on the
  return of a removed account. It now restores into a home that has joined again, with the same assertions.
- **Checked later.** In that home nothing records the mix as a removed account's, so the first assertion no longer covered `owned_mixes`.
  `TestRestoredAccountOwnsItsMixesAlthoughItsRemovalIsRecorded` covers it again.
