# A restore revived a deleted mix

agent/20, found by an independent tester (a model).

**Symptom.** A mix that was deleted after the backup was listed again, although the coordinator knew of the deletion.

**Cause.** The agent ignored the coordinator's status of any record that had ended.

**Fix.** That status's `is_deleted` now deletes the record's generator and name.

**Test.** `TestCoordinatorsDeletionAppliesToARestoredRecord`.
