# An edited copy of a held pair was not held in a private style (held-copy-edited)

- **Found by** a developer (a model), as the remainder of [an earlier fix](edit-and-move-ends-hold.md).
- **Symptom.** A held pair was copied into a private style and got a stroke. Sharing that style then shared the copy without a release. So did an edit of a held pair that had been deleted over an hour earlier.
- **Cause.** A private style compared a new sketch only with the holds that had just disappeared.
- **Fix.** It compares with every hold against it, at any age. A common photo also holds a pair, if the held one is present and came first.
- **Rejected.** Holding by the photo alone at any time. A pair is often decoded long after it has appeared, so a designer's older tracing of the same garment would be held.
  The edit of a sketch that the style already uses is exempt too, or a released copy would need a release after each edit.
- **Cost.** A release for a new tracing of a photo while a pair with that photo is held. A studio with holds compares each new private sketch with them once.
- **Tests.** `TestEditedCopyOfAHeldPairIsHeldInAPrivateStyle`, `TestPrivateStyleKeepsItsOwnTracingOfAHeldPhoto`, `TestEditOfAReleasedCopyNeedsNoSecondRelease`.
