# After a cluster restore, one ID named two mixes

operator/06, found by an independent tester (a model).

**Symptom.** `mix create --id` with the ID of a mix that the restored cluster lacked made a second mix, and `draw ID` switched to
it.

**Cause.** The agent left known IDs to the coordinator, and each write of either record moved the ID index.

**Fix.** The agent answers a known ID from its store, with the same mix or `MIX_ID_USED`. The index keeps an ID's number.

**Test.** `TestIDOfAMixThatARestoredClusterLacksCreatesNoSecondMix` and `TestMixIDNeverMovesToAnotherNumber`.
