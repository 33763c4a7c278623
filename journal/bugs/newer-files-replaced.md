# An agent replaced two files of a newer format

Contradiction 15 of the list of promises (J1). Found by a model while it resolved that list.

- **Symptom.** A style's revisions of a newer format were renamed as unreadable, and a newer `instances.json` was overwritten.
- **Cause.** Both readers took every error for damage.
- **Fix.** They refuse a newer format. The data set cache and the one-time training are still replaced, as the table of formats has
  always said: they are recomputed, and one that the agent cannot read may hold deleted pairs.
- **Test.** `TestHistoryOfANewerFormatIsRefusedAndKept`, `TestInstancesOfANewerFormatAreRefused`.
- **Cost.** None.
