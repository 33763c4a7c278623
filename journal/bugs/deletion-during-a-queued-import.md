# A deletion gave a false problem and a false outdated mark

Found by a model, in the log of `scripts/time-onboarding.sh`.

- **Symptoms.** After the deletion of a photo that no training had read, a new mix was "outdated". After a second deletion, the agent reported that the photo
  "had pairs and cannot be read", and paused the mix as unusable.
- **Causes.** The unpaired sketch is a problem that needs an import, and while that was queued, the mark compared the numbers of all pairs. The queued import then ran
  on the files of the earlier scan.
- **Fix.** The mark [follows the hashes](change-is-unreported-until-its-import.md) alone. Work whose input has changed since it was queued is repeated once before its failure counts.
- **Tests.** `TestDeletedSparePairOutdatesNoMix`, `TestDeletionBeforeAQueuedImportIsNoProblem`.
