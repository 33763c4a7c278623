# A power loss undid the removal of a style's definition (power/02)

- **Found by** an independent tester (a model).
- **Symptom.** With the data set on a second disk, `styles/NAME.txt` was back after a power loss. `style remove` was undone, or two
  definitions claimed the same pairs.
- **Cause.** The file was removed, and `styles/` was created, without a sync of the parent directory.
- **Fix.** Both are synced before the agent's own records and the consent change.
- **Test.** `TestRemovalOfADefinitionIsSynced`.
- **Cost.** One more fsync per command.
