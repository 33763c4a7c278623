# An agent that started during a pause forgot its styles (agent/15)

- **Found by** an independent tester (a model).
- **Symptom.** Outdated marks vanished in all studios, partners chose too large a model, and the page had no sample photos and no pairs.
- **Cause.** A style's revision and image size existed only after an import, which a pause withholds. The agent published 0 for both.
  A rename during a pause did the same to the revision without a restart.
- **Fix.** While an import is pending, the catalogue and the views use the history's last revision and pair count. The scan measures the
  image size from a few headers, and the sample photos are decoded alone. After a restart, nothing is published before the first scan.
  Training and uploads still require an import.
- **Rejected.** Running the import during the pause: unusable and changed files are not in the cache, so it is not bounded.
- **Test.** `TestPausedLibraryDescribesItsStylesAsBeforeARestartOrARename`.
- **Cost.** None measured.
