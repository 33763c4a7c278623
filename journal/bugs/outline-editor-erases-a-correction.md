# An open outline editor erased a newer correction

browser/designer 8, found by an independent tester (a model).

- **Symptom.** One stroke in a second browser removed the crop that the first had saved.
- **Cause.** `SetCorrection` replaced whatever was stored.
- **Fix.** The request has the correction that the editor has shown, and the agent refuses to replace another. The editor then puts its strokes on the
  newer one, and asks to save again. The comparison is by content, so a repeated request succeeds.
- **Cost.** A save also sends the earlier marks.
- **Test.** `TestOutlineEditorKeepsACorrectionThatWasSavedMeanwhile`, `TestReplacementRequiresItsBaseAndCanBeRepeated`.
