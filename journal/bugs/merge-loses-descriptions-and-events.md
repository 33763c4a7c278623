# A merge lost descriptions and hid events, and a truncated log repeated event numbers

A tester (a model) read the first two in the code, and saw the third once. Each test below reproduced its bug.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a merge of two homes, or a restore, only one home's changes of descriptions remained. | All texts were one record. | Each change also has its own record. The common one stays, so 2f407166 can read and write it. | `TestMergeKeepsTheDescriptionsOfBothHomes` |
| The hook never got the events that a cut-off agent brought back. | They kept their numbers, which the successor's hook had passed. | An event that the other home's hook has not received gets the next number. | `TestMergedEventThatAwaitsAHookFollowsTheSuccessorsEvents` |
| After the store's write-ahead log was truncated, new events had the numbers of lost ones, so a reader skipped them. | Such a log looks complete, and had the only copy of the counter. | `state/event-sequence-v1` has a copy. It costs one unsynced write per batch of events. | `TestSequenceNumbersIncreaseAfterTheStoreHasLostSyncedEvents` |

The second fix at first let a renumbered event hide the next one of the same kind and mix, as if the successor had reported that again. A reviewer (a model)
found that. Within one merge, only events with the same text now count as one: `TestMergedEventsOfOneKindAndMixDoNotHideEachOther`.
