# The ledger lacked what a process without an agent had sent (ledger-without-agent)

- **Found by** a developer (a model), as the remainder of [an earlier fix](ledger-omits-lease-traffic.md).
- **Symptom.** A command in a stopped home, the final handover and a restarted standby's polls were in no ledger.
- **Cause.** Their count was only in memory.
- **Fix.** Each such write first updates `state/pending-traffic-v1`, and the home's next agent enters that as overhead.
- **Cost.** One unsynced write of 8 bytes per write to the socket. A power loss or a full disk can lose the count, because no disk may delay a withdrawal.
- **Still open.** A standby's requests reach the ledger only once that home takes over. `studio standby join` and `promote` are not counted.
- **Tests.** `TestLedgerIncludesACommandInAStoppedHome`, and for the open case `TestKnownBugLedgerOmitsAStandbyUntilItsTakeover`.
