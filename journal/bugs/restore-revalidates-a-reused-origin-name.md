# `studio restore` returned an origin whose name another definition had

review8/03, found by an independent tester (a model).

- **Symptom.** After a backup, the owner reused and shared the name of an origin. A new home ran and was then restored. `style remove` gave the shared style 145 pairs instead of 65.
- **Cause.** The merge copied the backup's `TakenLines`. The home had already stored the new definition, so no scan invalidated the origin.
- **Fix.** [The check at the removal](style-remove-returns-lines-to-a-replaced-definition.md). The merge copies `OriginLines` together with `TakenLines`.
- **Cost.** None beyond that of the check.
- **Test.** `TestRemovedStyleReturnsNoLineToAReplacedDefinition/restored_home`.
