# An external trainer's result carried a deleted pair (consent/25 = connectors/04)

- **Found by** an independent tester (a model).
- **Symptom.** A pair was added and deleted again while an external head trained. The head was uploaded with what it had learned from
  that pair, and `studio uses` named no holder.
- **Cause.** A task's sources were the revisions at its start and at its end, which are equal after A, B, A.
- **Fix.** `Library.TrackRevisions` reads the style's history from the task's start on. That covers every page that was served, the
  trainer's cache and a trainer's own loader. A revision that the next one contains is left out, so a slow copy adds one source.
- **Tests.** `TestExternalHeadIsRetrainedAfterAnAdditionAndDeletion`, `TestTrackedSourcesCoverAPairThatWasAddedAndDeleted`.
- **Cost.** The task is also repeated if the trainer never read that pair.
