# A drawing failed after a model was enabled again

connectors/06. Found by an independent tester (a model).

- **Symptom.** `draw` ended with "unexpected EOF" for up to 10 s after `model disable` and `model enable`.
- **Cause.** The image format belonged to the model's `Trainer`, which was new, while the broker still counted the trainer's open
  poll. An image size of 0 was a divisor.
- **Fix.** The broker keeps the format with the holder, and has it before the holder counts as attached.
- **Test.** `TestPollFromBeforeTheModelWasEnabledAgainDraws`.
- **Cost.** None.
