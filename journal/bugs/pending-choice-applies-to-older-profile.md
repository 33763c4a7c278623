# A pending choice applied to an older profile

review2-restore/03, found by an independent tester (a model).

- **How it showed.** While a choice was pending, a restore or a file copy put back an older `profile.json`. Its list was sent as the owner's choice.
- **Cause.** `sharing-pending` named the chosen styles, but not the chosen values.
- **Fix.** It holds each chosen list, and the choice counts only while the consent has that list. A setting that is restricted again is no choice any more.
- **Rejected.** One digest of the whole consent: a join changes the default style's list, and would drop the choices for named styles.
- **Test.** `TestPendingChoiceDoesNotApplyToAnOlderProfile`.
