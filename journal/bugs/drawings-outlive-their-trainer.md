# Queued drawings waited for a dead trainer and blocked exports

connectors/05, and the lead that a drawing is not given to a second trainer. Found by an independent tester (a model).

- **Symptom.** After a trainer was killed, two queued `draw` commands never ended, and `mix export` hung too. A drawing failed
  with its trainer although another was idle.
- **Cause.** Attachment was checked once, before a wait without a timeout. The wait held one of two slots that exports and all
  models shared. A lost drawing was not repeated.
- **Fix.** A queued task has a check each second. A drawing then moves to whichever slot is attached, or fails. A lost one is
  leased up to three times, which bounds the damage of a photo that crashes trainers. Each model has its own two drawing slots.
- **Test.** `TestQueuedDrawingEndsWithTheLastTrainer`, `TestLostDrawingGoesToTheNextTrainerAFewTimes`,
  `TestDrawingSlotsAreBoundedPerModel`.
- **Cost.** Two generators per external model and two exports can be in memory, instead of two in all.
