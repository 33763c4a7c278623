# A running agent did not notice a restriction from its stopped standby

Found by an independent tester (a model), on real processes.

- **How it showed.** `studio share none` or `studio pause` in the stopped standby was confirmed, and the coordinator enforced it. 35 s later, the agent's status still said `ready`, shared with all, and listed the ended deposit.
  `studio resume` there succeeded and changed nothing. Once the agent had adopted the pause, a resume lasted only until the standby returned.
- **Cause.** An agent read the commit point only at a connection, a decision or a refusal. A resume named only the adopted pause, and not the record for which that stands.
- **Fix.** The agent reads the commit point every 5 s while its standby is out of sync. A resume also names the records that an adopted pause awaits.
- **Cost.** One read per 5 s for such a studio. The agent becomes stale within that time, rather than at its next connection, so its other styles lose their standing deposits until the standby returns or the owner confirms them.
- **Left.** An agent does not poll for the restrictions from a stopped copy of its home, which the coordinator also enforces.
- **Tests.** `TestAgentAdoptsAPauseFromItsStoppedStandby`, `TestResumeEndsThePauseOfAnAbsentHome`.
