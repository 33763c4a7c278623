# Files that became decodable during an import got unchecked sides

files6/07, a lead found by an independent tester (a model) in the code. It was confirmed by a unit test, not on the real programs.

- **Symptom.** No pair of a pix2pix layout could be decoded when its sides were checked, as with preallocated files of a copy. A pair that was complete later in the same import was used.
- **Cause.** `irrelevantSide` meant side 0, on the assumption that the import would skip every pair.
- **Fix.** If such a pair can be decoded after all, the import fails as for a changed file, and the agent retries it.
- **Cost.** One more import in that case.
- **Test.** `TestPairThatBecomesDecodableDuringAnImportGetsNoDefaultSide`.
