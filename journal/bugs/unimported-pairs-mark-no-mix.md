# A mix was not outdated while a partner's pairs awaited their import

The rest of sketches/08, found by an independent tester (a model).

- **Symptom.** Outside the partner's active hours, added pairs marked no mix for hours.
- **Cause.** Only a revision told the change, and a revision needs the import.
- **Fix.** A style's entry says whether a pending import has another number of pairs than the last. Any pending import would also mark the mixes after a rename, and
  after an upgrade that replaces the cache.
- **Not covered.** An edit, and pairs that were added before the agent's first import since its start, still show only with the revision. Unusable new files mark a mix until their import.
- **Cost.** One more `SetProfile` per import.
- **Test.** `TestMixIsOutdatedWhileAnAddedPairAwaitsItsImport`.
