# A drawing was refused although the drawing slot was idle

connectors/10. Found by an independent tester (a model).

- **Symptom.** After a pause or an agent restart during a long step, `draw` said that no trainer is attached.
- **Cause.** `OpenGenerator` asked only for a training slot.
- **Fix.** One function selects the slot, for the refusal, the image format and the queue.
- **Test.** `TestDrawingNeedsNoTrainingSlot`.
- **Cost.** None.
