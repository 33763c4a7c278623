# A repeated request was refused although its first attempt created the mix

**Found by** a tester (a model) that read `StartMix`, as a lead.

**How it showed.** On real processes, a proxy held the requester's downlink, so that a request had no answer. The owner then forbade such requests. The repetition with the same ID was refused,
although the mix existed. An attempt that commits after its repetition has read the catalogue has the same effect. That order was not reproduced.

**Cause.** The agent plans a request anew unless it has recorded the mix, and took each refusal of the new plan as final.

**Fix.** Requests with one ID run one at a time. If an earlier attempt had no answer, or the coordinator reports the ID as used, a refusal counts only after two steps. An empty command
records the client's epoch, so that no earlier attempt can still commit. The agent then copies the list of mixes, and answers from the record if the ID has one.

**Cost.** Such a refusal takes two or three more round trips.

**Test.** `TestRepetitionOfAnUnansweredRequestReturnsItsMix`.

## After a restart

The unanswered IDs were only in memory. A second tester (a model) killed the agent after the lost answer, and the repetition was refused before the first copy of the list.

Every request is now synced to the store before it is sent, as a named one was already, and such an entry marks its ID as unanswered. The median of an unnamed request rose from 6.5 to 7.0 ms
to 7.2 to 7.7 ms, in three runs each. Settling every refusal until the first copy needs no write, but would turn each refusal of an offline agent into an unknown outcome.

**Test.** `TestRepetitionAfterARestartReturnsTheUnansweredMix`.
