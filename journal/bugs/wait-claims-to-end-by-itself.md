# A mix that needed an owner said that it resumes by itself

K22. Found by an independent tester (a model).

- **Symptom.** A mix that waited for a failing trainer, such as one that leaves its head unchanged, said "It resumes by itself".
- **Cause.** Every waiting mix had that sentence.
- **Fix.** Only a wait for offline members has it. The waits of K22 remain, because each is bounded and the alternative is to drop
  a style that may still arrive: the absence timeout for an unchanged head, the round timeout for a silent trainer, and 2 hours
  for a busy member.
- **Test.** `TestWaitingMixResumesByItselfOnlyIfNoOwnerIsNeeded`. The "silent" case of
  `TestDrawingHasTheRoundTimeoutPerPhotoUnlessSilentOrCancelled` shows the bound on a silent trainer.
- **Cost.** None.
