# A recovery that had lost the successor's `standby remove` revoked the studio

Found by an independent tester (a model).

**How it showed.** A standby took over and removed the first home. A recovery lost that removal, and the administrator's roster had it. The studio was then
revoked. Without that roster it continued.

**Cause.** The removal records a join of the remaining key, so the roster listed the first key as ended, and an ended first key meant a revocation.

**Fix.** If the roster's key is the survivor's second one, the recovery repeats the removal, unless another roster shows that this key has ended too. Another
administrator's `cluster status` leaves the removal to the successor. The same join also superseded a lost revocation or removal of the studio, as only a new
invitation should. Rosters now have `enrollment_unix_ms`, which tells the two apart.

**Cost.** The recovery needs a survivor at feature level 5. A successor that no survivor knows must join again, as after any lost join.

**Tests.** `TestRecoveryRepeatsTheRemovalOfTheFirstHome`, `TestLostRemovalOfTheFirstHomeIsNoRevocation`, `TestSuccessionIsNoRedemptionOfAnInvitation`,
`TestLostRevocationCoversALaterSuccessor`.
