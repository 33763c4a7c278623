# No `style_delivered` event after a drop or a veto

studio/03 = pages/05. Found by an independent tester (a model).

- **Symptom.** A studio that was dropped, withdrew or vetoed after its head had been sent got no `style_delivered` event.
- **Cause.** The event was derived only from the end of a mix of which the studio was still a member, and one change gave at most one
  event.
- **Fix.** It is raised when the agent records the first upload of a head, preview or final. A head of an earlier release, or one
  that only the coordinator records, raises it when the studio's part ends.
- **Test.** `TestChangesOfAMixGiveEachEventOnce`.
- **Cost.** Like `studio mixes`, the event precedes the upload, so it can name a head that was then aborted.
