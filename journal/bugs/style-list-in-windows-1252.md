# A list in Windows-1252 shared its pairs (reports/07)

- **Found by** an independent tester (a model).
- **Symptom.** The pairs with accented names entered the shared default style.
- **Cause.** Invalid UTF-8 was accepted, and an unmatched photo delays no addition.
- **Fix.** Such a line fails the scan, unless it matches a file's name. Absolute paths, other extensions and repeated byte order marks match. An unmatched absolute path delays additions.
- **Cost.** Deposits end and mixes wait until the list is saved as UTF-8.
- **Test.** `TestDefinitionThatIsNotTextIsRefused`, `TestLineMatchesItsPairInEverySpelling`, `TestAbsolutePathOfAnotherMachineDelaysAdditions`.
