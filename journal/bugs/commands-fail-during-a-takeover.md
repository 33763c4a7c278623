# Three kinds of commands failed during a takeover

**Found by** a tester (a model), on real processes: 4 of 1,873 commands failed during 21 faults of the two homes, and the third case appeared in a smaller script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `draw` with an external model said that no trainer was attached, in 4 of 4 takeovers. | The command reached the successor before the trainer, which retries every second. | In the agent's first 5 s, a drawing waits for a trainer. | `TestDrawingWaitsForATrainerOnlyAfterTheAgentsStart` |
| `mix try` said that its request may or may not have taken effect. | The request had no ID, so the client could not repeat it. | It has one. | `TestTrialRequestHasAnID` |
| Without `--lan-listen`, 2 to 7 of 8 commands in the standby's home ended with "unexpected EOF" when the agent was killed. | The client repeated a request only if it knew a second URL. | It repeats an aborted request whenever the studio has a standby, whose own port becomes the agent's. | `TestAbortedReadIsRepeatedAtAStandbyWithoutLANAddresses` |

**Cost.** In such a studio, a read in the home of an agent that dies during the call fails after 4 s instead of at once.
