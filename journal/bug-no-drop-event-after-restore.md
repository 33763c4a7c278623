# A restored studio had no event for a mix that ended before its first connection

load4/02, found by an independent tester (a model).

**Symptom.** After `studio restore` and before the agent's start, another studio requested a mix and finished without this one. No `studio_dropped` followed.

**Cause.** Until the first copy of the coordinator's list, every new final record counted as history, whose events the lost store had emitted.

**Fix.** A store records when it replaced another. A mix that ended later is no history.

**Test.** `TestMixThatEndedAfterARestoreIsAnEventButAnEarlierOneIsNot`.

**Left.** A mix that ends between the loss of a store and its replacement still has no event. By the code, nor does one that ends between a join
and the agent's first connection: a new home cannot tell it from a mix of the studio's earlier home.

**Cost.** One optional record in the store. The time of the coordinator's latest tick is compared with the studio's clock, so a mix that ended within their difference of the
restore can have its event twice or not at all.
