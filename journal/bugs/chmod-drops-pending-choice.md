# `chmod -R` of a home dropped an offline change of sharing

review2-restore/05, a regression of 9fbf740, found by an independent tester (a model).

- **How it showed.** The agent shared with none instead of the list that the owner had set offline.
- **Cause.** The choices were bound to the marker's change time, which every change of metadata updates.
- **Fix.** On Linux they are bound to its birth time.
- **Test.** `TestChangeOfModeKeepsTheCreationTime`.
- **Cost.** macOS, where a copy can keep the birth time, and file systems without one still use the change time. The result shares less.
