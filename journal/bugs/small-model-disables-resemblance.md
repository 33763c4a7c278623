# A small prepared model turned off the recognition of edited sketches

- **Found by** an independent tester (a model), on real processes. Release 2f407166 has it too.
- **Symptom.** With `studio run --models sketch32-v3` and files of 128 pixels, 10 of 10 private sketches with one new stroke entered a shared style. With `sketch128-v3`, all were held.
- **Cause.** A sketch got its signature from the pixels of the default model, and none below 64 pixels.
- **Fix.** A file of 96 pixels or more is then decoded once more, at 128 pixels, as it is without the flag.
- **Cost.** That second decoding, only with such a flag or for a large file among small ones.
- **After an upgrade.** That fix left the fingerprints of 2f407166 without signatures. A second tester (a model) upgraded such a home, and 10 of 10 edited sketches entered the shared style.
  A fingerprint now records that it needs no signature, and a sketch with neither is decoded once more. That includes the small sketches of an upgraded home. Older readers ignore the field.
- **During an upgrade.** A third tester (a model) added the edits while the agent was stopped, and 10 of 10 entered: the log had the private sketches' digests, so nothing waited for their second decoding.
  A new pair now waits for each less shared sketch that is pending and has no signature in the log. So it also waits for the decoding of a renamed sketch that is too small for one.
- **Tests.** `TestSignatureOfALargeSketchIsIndependentOfASmallModel`, `TestSketchThatAnEarlierReleaseLeftWithoutSignatureIsDecodedOnceMore` and `TestNewPairWaitsForTheSignatureThatAnEarlierReleaseOmitted`.
