# A restore kept the backup's removal instead of what followed it

**IDs:** review-operator/04, review-operator/05. **Found by** an independent tester (a model).

**How it showed.** The backup held a studio as removed. If it had been readmitted and revoked, it was removed again, and the next restore
deleted its heads. If it had been removed a second time, the next restore served the deleted heads.

**Cause.** Only a new key cleared `IsRemoved`, and the removal of a removed studio records no audit event, which holds the time.

**Fix.** `adoptMembership` takes both from the merged roster. Restores of earlier releases replay unchanged.

**Tests.** `TestRestoreKeepsTheReadmissionOfARevokedStudio`, `TestRestoreKeepsTheTimeOfASecondRemoval`.

**Cost.** None.
