# One damaged event made the hook receive every event again

review-pages/04, found by an independent tester (a model).

**Symptom.** After one flipped bit, the hook got events 1 to 6 a second time.

**Cause.** The rebuild found the event's unpublished value, so the visible sequence fell below the hook's position, which was
taken for a lost state directory. This was a regression of storing events with their changes.

**Fix.** That test compares with the store's sequence.

**Test.** `TestEventThatRevertsToItsUnpublishedValueRepeatsNoOther`.
