# `studio uses` named a holder of pairs that never left

studio/13. Found by an independent tester (a model).

- **Symptom.** A partner was listed as holding deltas of a private style that the mix had used only for its local generator.
- **Cause.** The record had one list for the revisions of the uploads and of the generator.
- **Fix.** The record counts the revisions that shaped an upload, and only those give a holder.
- **Test.** `TestStyleOfTheGeneratorAloneHasNoHolder`.
- **Cost.** One field in studio store version 3. A record of an earlier release still lists the holder.
