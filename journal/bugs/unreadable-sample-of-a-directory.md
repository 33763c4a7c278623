# One unreadable file in a subdirectory stopped a pix2pix style

review5-sides/02, found by an independent tester (a model). It is a regression of 7e63371, and no release had it.

- **Symptom.** With 30 subdirectories, each of 32 of the 120 photos stopped the style if it could not be read, instead of 15.
- **Cause.** A read error in the sample of one directory failed the import.
- **Fix.** A directory is judged on its readable pairs. The import still waits for the 15 pairs that decide the sides, so that a read error cannot change them.
- **Also.** The problem of a skipped directory advised exchanging its files. That is wrong for a misjudged one, as 4 of the tester's 16 synthetic kinds were, so it now asks for a check first.
- **Test.** `TestDirectoryIsJudgedOnItsReadablePairs`.
