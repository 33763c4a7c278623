# Two forms replaced an absent style with the first listed one (clients10/02, clients10/08)

- **Found by** an independent tester (a model).
- **Symptom.** New mix started from another style while the account's was absent. The sharing form changed to a private style that it did not name, and the owner shared that.
- **Cause.** Both forms fell back to the first style of the status.
- **Fix.** New mix always offers and selects the account's style, which the agent then refuses. The sharing form keeps its style, marked as absent, until the owner selects another.
- **Cost.** The status has no tag for an unlisted style. Once its consent has changed, a further save of it is not checked against another owner's change.
- **Tests.** `TestNewMixKeepsTheAccountsAbsentStyle` and `TestSharingFormKeepsItsStyleWhileThatIsAbsent`, which fail without the fix.
