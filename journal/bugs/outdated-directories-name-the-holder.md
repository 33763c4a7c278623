# Outdated directories of both homes hid a takeover after a rollback

Found by `TestCopiesAndRollbacksTogether`, in 1 of 1,500 seeds. It was not shown on real processes.

**How it showed.** Each home had been replaced by a copy, and both originals still ran. The cluster lost a takeover, and the previous holder acted without its successor's writes.

**Cause.** Only a holder knows its candidate, and waits for that one's report. Two outdated directories could name it as the holder without its own report. It also skipped that wait if it replaced
the report of its original.

**Fix.** The lease awaits reports until the directory that they name as the holder has sent one, and the holder always waits for its candidate. Letting the second reporter hold back instead needs no feature level,
but then the holder and its real candidate would wait for each other.

**Cost.** Feature level 5. A holder of 2f407166 does not replace a report with a later counter, and then needs `promote`.

**Tests.** `TestOutdatedDirectoriesOfBothHomesDoNotHideATakeover` and `TestReportsOfOtherDirectoriesNameNoHolderFromLevel5`. The seeded test then passed 1,500 seeds.
