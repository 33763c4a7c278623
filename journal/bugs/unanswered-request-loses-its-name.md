# A mix whose reply the agent missed had no name (clients10/06)

- **Found by** an independent tester (a model).
- **Symptom.** After a kill between a refresh's request and its reply, the mix completed, and the name kept drawing with the old generator.
- **Cause.** The name and the repeated mix were stored only after the reply.
- **Fix.** They are synced to the store before the request, and enter the mix's first record. An answer deletes that entry.
- **Cost.** One more fsync per named or repeated mix. The store gains the optional keys `xrequest ...`, and that of an unanswered request stays.
- **Test.** `TestMixWhoseReplyWasLostKeepsItsNameAndItsPredecessor`, which fails without the fix.
- **Reproduction.** The tester's script no longer reaches the request, since the plan of a refresh waits for the catalogue. With a direct call of `RepeatMix`, it shows the bug only without the fix.
