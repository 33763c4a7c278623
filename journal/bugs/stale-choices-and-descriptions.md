# A copied home undid a withdrawal, and a reused style name kept its description

Two leads of an independent tester (a model), which the tests below reproduced.

- **How they showed.** A home was copied while a wider consent waited for the coordinator. The original sent it and later withdrew it, and the copy then shared again. A style that was removed and defined again had the earlier one's description.
- **Cause.** `sharing-pending` did not say in which home its choices were made. The removal of a style reset only its consent.
- **Fix.** The file has the identity directory's inode, or on Windows its creation time. In a copy its choices do not count, so both sides keep what both allow. `MakeStylePrivate` deletes the description.
- **Rejected.** Comparing the coordinator's revision of the consent: a restore or a lost reply also changes it, and would drop a valid choice.
- **Test.** `TestCopyOfAHomeWithAPendingChoiceDoesNotUndoALaterWithdrawal`, `TestReusedStyleNameHasNoDescription`.
- **Cost.** A home that moves to another disk loses an unconfirmed widening, with a warning in the log. A disk image or a snapshot keeps the inode and is not detected: see [copied-back-choice-undoes-withdrawal.md](copied-back-choice-undoes-withdrawal.md).
