# A recovery forgot the removal of a studio that the survivor never knew

review6-home/03, found by an independent tester (a model).

- **How it showed.** A studio joined and was removed while the later survivor was down. After `cluster recover`, its mix stayed `waiting`,
  `studio leave` failed, and `admin invite` reused the ID without `--replace`.
- **Cause.** `repeatLostRemovals` skipped a studio without a record.
- **Fix.** It adds the record, with revision 1, if the removal names the key that it ended. A rollback applies only at feature level 3.
- **Rejected by reasoning.** Adding it for every removal: a studio that the lost history had readmitted would be recorded as removed.
- **Cost.** One record for each such studio.
- **Test.** `TestRecoveryRepeatsTheRemovalOfAStudioWhoseFirstJoinIsLost`.
