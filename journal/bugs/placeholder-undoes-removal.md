# A placeholder let a restore return a removed account

review10-join/02, found by an independent tester (a model). A regression of 6cdc9e8.

- **How it showed.** After `account remove`, an older `workspaces/` was put back and the agent started. A restore returned the name, the owner role and a deleted photo.
- **Cause.** The start gave the workspace a `restored-ID` account, and any account of that ID made `IsRemoved` false.
- **Fix.** A placeholder without an issued token does not count.
- **Rejected, untried.** No placeholder: nobody could delete the copied photos. Ignoring every placeholder: a restore would skip its new user's files.
- **Cost.** An owner who issues the placeholder's token puts the account back into use. A restore then returns its name and files, but not its role.
- **Test.** `TestPlaceholderDoesNotUndoARemoval`.
