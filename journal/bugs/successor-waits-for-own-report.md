# A successor could wait for its own report

Found by a seeded test.

**How it showed.** After a rollback of the cluster, neither home acted until a promotion.

**Cause.** A standby that learned of its takeover only by a read still had itself as the candidate, and a holder waits for its candidate's report.

**Fix.** A holder does not wait for its own directory.

**Cost.** None.

**Test.** `TestSuccessorReportsAlthoughTheAnswerToItsTakeoverWasLost`, `TestCopiesAndRollbacksTogether`.
