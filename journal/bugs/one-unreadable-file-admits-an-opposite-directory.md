# One unreadable file admitted a directory with opposite sides

review7-files/04, found by an independent tester (a model). It is a regression of fb1c115.

- **Symptom.** A pix2pix directory had 4 pairs with opposite sides, and one unreadable file. The other 3 sketches became training photos.
- **Cause.** An undecided majority was accepted even below `minVariationPairCount`, where some signs cannot be measured.
- **Fix.** After a read error, such a sample must decide the sides. Otherwise the directory is skipped and named.
- **Cost.** A directory of 3 undecided pairs is skipped while a fourth is unreadable. A majority of 4 or more undecided pairs is still used, as it would be without the unreadable files.
- **Test.** `TestUndecidedDirectoryWithTooFewReadablePairsIsNotAdmitted`.
