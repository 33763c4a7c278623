# "Saved" kept a description that was cleared after a lost reply

review-pages/05, found by an independent tester (a model).

**Symptom.** The style was shared with the description of the earlier save.

**Cause.** The page compared the field with its text before that save. This was a regression of the fix of pages/06.

**Fix.** It compares with the agent's description, after it has loaded the status. That left a race, which
[description-test-fails-by-chance.md](description-test-fails-by-chance.md) removes.

**Test.** `TestDescriptionThatIsClearedAfterALostReplyIsSaved`.
