# The agent replaced a restored store by the one that was moved away

agent/23, found by an independent tester (a model).

**Symptom.** The owner renamed `state/store` to `store.previous`, restored, and lost the restored names and ledger at the next
start.

**Cause.** That name marks an interrupted rebuild.

**Fix.** The restore refuses while `store.previous` or `store.removed` exists, and its message says to move the directory out of
`state/`.

**Test.** `TestRestoreRefusesDirectoriesThatTheStoreWouldDestroy`.
