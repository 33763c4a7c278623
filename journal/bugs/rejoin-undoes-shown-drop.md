# A new join undid a drop that the studio had shown

Found by the promise check of an independent tester (a model), in its profile with recoveries and removals.

- **Symptom.** A recovery failed a mix, and the studio was removed before it had learned that. It showed its own drop. After a new join it showed itself as an active member.
- **Cause.** The coordinator's final status replaced the members, and that mix had ended before the removal.
- **Fix.** The drop stays, unless the mix has succeeded with the studio's style. That is possible only if the studio's record of its head was lost.
- **Cost.** The agent shows a drop that the coordinator has not recorded.
- **Test.** `TestOutcomeKeepsTheDropThatARemovedStudioHasShown`.

The same run reported that the removed studio's own mix was `failed` at version 9, the last that it had received, while the coordinator had it as `failed` at
version 10. That stays: the state is the same, and an end state is final.
