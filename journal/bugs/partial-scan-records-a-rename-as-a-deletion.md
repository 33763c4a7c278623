# A style command during a hashing recorded renamed pairs as deleted

Found by an independent tester (a model).

- **Symptom.** After `studio style add`, the history showed a withdrawal and 70 added pairs for another style, in which a directory had been renamed.
- **Cause.** In a command's partial scan, the unhashed new paths counted as unreadable, but the old paths as deleted.
- **Fix.** A partial scan records no absence in a style that has an unhashed pair, unless the path now proposes another style. The next complete scan decides.
- **Not covered.** If the added style itself has unhashed pairs, the styles from which it may have taken them still record their absences, so that the restriction does not wait.
- **Open.** The deposit still ends and is uploaded again (2 uploads, against 1 without the command). From the code, a command's scan publishes its listing without
  any hashing, so the renamed pairs count as missing. Not publishing it was not tried, because the command's own withdrawal may depend on it.
- **Cost.** A real deletion in a style with unhashed pairs enters the log after the hashing, as it does without a command.
- **Test.** `TestPartialScanRecordsNoRenameAsADeletion`.
