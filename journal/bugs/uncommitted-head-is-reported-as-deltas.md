# A head whose round never committed was reported as deltas

review2-last/02, the rest of consent/19, found by an independent tester (a model).

**Symptom.** After the loss of `state/`, `studio mixes` said `deltas` for a cancelled mix to which the studio had sent its final
head. The requester never received it.

**Cause.** The coordinator's usage named a final head only from its round's commit.

**Fix.** It also names those in the open round and in the receipts of the catch-up rounds. Only a read changes.

**Test.** `TestUsageNamesAHeadWhoseRoundHasNotCommitted`.

**Cost.** Reading a sealed mix that lacks a head reads one or more receipts.

A head that a veto discards was thought to be in no receipt. That was wrong: its slot stays until the round closes, so the receipt
names it. `TestUsageNamesAHeadThatAVetoHasDiscarded` passes without a further change.
