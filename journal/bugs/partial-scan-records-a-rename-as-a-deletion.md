# A style command during a hashing recorded renamed pairs as deleted

Found by an independent tester (a model).

- **Symptom.** After `studio style add`, the history showed a withdrawal and 70 added pairs for another style, in which a directory had been renamed.
- **Cause.** In a command's partial scan, the unhashed new paths counted as unreadable, but the old paths as deleted.
- **Fix.** A partial scan records no absence in a style that has an unhashed pair, unless the path now proposes another style. The next complete scan decides.
- **Not covered.** If the added style itself has unhashed pairs, the styles from which it may have taken them still record their absences, so that the restriction does not wait.
- **Second fix.** The deposit still ended, because a command's scan published its listing without any hashing. Every scan now first hashes the files that have the size and
  modification time of a vanished one, in the order of that one's content ID, so the sample is found again first. The match only orders the hashing.
- **Rejected.** Taking the vanished file's hash without a read, if its name and inode change time are equal too. That would spare the hashing of a renamed directory,
  but two files that are written in one clock tick can have equal times.
- **Cost.** A real deletion in a style with unhashed pairs enters the log after the hashing, as it does without a command.
- **Test.** `TestPartialScanRecordsNoRenameAsADeletion`, `TestStyleCommandDuringAHashingKeepsTheDepositOfRenamedPairs`.
