# Repeating an interrupted restore lost the names of photos

agent/19, found by an independent tester (a model).

**Symptom.** Files that the first run had moved became "Recovered N". Its staging directory, with keys and photos, stayed.

**Cause.** The second run rebuilt the missing index from the files, and then preferred those entries to the backup's.

**Fix.** An entry with a checksum replaces a rebuilt one. A restore holds the store's lock, and both it and the agent's start
delete earlier staging directories.

**Test.** `TestRepeatedRestoreKeepsNamesAndRemovesEarlierStaging`.
