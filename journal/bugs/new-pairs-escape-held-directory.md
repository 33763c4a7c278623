# New drawings in a held directory were shared (sharing/08)

- **Found by** an independent tester (a model).
- **Symptom.** 500 pairs in a subdirectory, or beside one copy of a shared pair, reached a partner.
- **Cause.** The rule covered one exact directory, and any used pair in it disabled the rule.
- **Fix.** It covers the whole tree. Moved, copied and released pairs do not disable it.
- **Cost.** See [How a hold ends](../style-membership.md#how-a-hold-ends).
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`, `TestNoStyleCommandOrFileChangeEndsAHold`.
