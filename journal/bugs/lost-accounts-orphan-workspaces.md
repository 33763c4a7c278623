# The loss of accounts.json orphaned every workspace

operator10/02, found by an independent tester (a model).

- **How it showed.** The owner moved a damaged `accounts.json` away, as the join advises. No account could then read or delete a designer's photos.
- **Cause.** Only the restore gave an account to a workspace without one.
- **Fix.** The agent does so at each start, which also covers the loss of that file without a join, and of all of `identity/`.
- **Side effect.** A restore took the owner role from any account that replaced a `restored-ID` one, so a start before the restore would have demoted
  it. Now it does so only if a token was issued for that account.
- **Cost.** The optional field `is_token_unissued` in version 3 of `accounts.json`. Without a backup, the names are lost.
- **Tests.** `TestAgentGivesAnAccountToAWorkspaceWithoutOne`, `TestPlaceholderRegainsTheOwnerRoleUnlessItsTokenWasIssued`.
