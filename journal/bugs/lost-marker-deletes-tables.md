# A lost marker file made the agent delete its tables

agent/10, found by an independent tester (a model).

**Symptom.** Without the empty file `marker.manifest.*`, the agent started with no names and no ledger.

**Cause.** Pebble created a new database, and removed the tables that its manifest did not list.

**Fix.** Tables or logs without a marker lead to the existing rebuild before Pebble opens the directory.

**Test.** `TestLostManifestMarkerCostsNothing`, for both versions of the store.
