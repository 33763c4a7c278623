# The history listed a withdrawal that nobody had made

browser/owner 1, found by an independent tester (a model).

- **Symptom.** A change from lagos to paris added the row “set the sharing to none”.
- **Cause.** A change first restricts the consent to the stated one and then widens it, and both records have a summary.
- **Fix.** The history omits a restriction whose widening has applied. It recognizes the pair by the stated consent and the author, so earlier records
  are covered without a new field. A restriction that stays alone is in force, and says of which change it was the first step.
- **Cost.** None.
- **Test.** `TestHistoryHasOneRowForEachChangeOfTheSharing` tries all pairs of 40 consents.
  `TestHistoryNamesTheChangeOfWhichOnlyTheRestrictionApplies`.
