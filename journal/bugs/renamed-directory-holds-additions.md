# One stray copy held every addition to a renamed shared directory

- **Found by** an independent tester (a model), before any release.
- **Symptom.** After the rename of a directory with 80 shared pairs, a copy of one private pair held 10 new drawings in and below it. A change of case had the same effect.
- **Cause.** A moved pair gave its new directory no drawing of its own, and directories were compared byte for byte.
- **Fix.** A directory keeps its drawings if all its pairs leave it for a new one. Directories are compared like file names.
- **Cost.** None known. The rename of `styles/NAME` still counts as a move.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`.
