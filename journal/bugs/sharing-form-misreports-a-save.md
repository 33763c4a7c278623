# The sharing form said “not saved” of changes that were in force

browser/owner 4, 5, 6, 9 and 10, found by an independent tester (a model).

- **Symptom.** A lost reply or a failed widening was reported as no change, and the repetition as someone else's. A conflict left offline use turned
  off. Terms that the form showed were dropped, and another owner's description or offline use was not noticed.
- **Cause.** The form tracked whether it had been touched, not how it differed from what is stored, and took any error for no effect. Only the list
  and the terms had a conflict check, which ran after the first write.
- **Fix.** The form is unsaved exactly while it differs from the stored settings. After a failed save, the next status decides what it says: saved,
  saved in part with what is in force, or not saved. The owner has then seen that state, so a repetition starts from it. A fresh status is compared
  before the first write. Terms that a save would not store are hidden, with the reason.
- **Cost.** One more status per save. Two saves within one round trip needed
  [a later fix](concurrent-saves.md). Descriptions have no row in the history.
- **Test.** saving_test.go in internal/studio/web.
