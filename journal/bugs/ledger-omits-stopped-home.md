# The ledger lacked what a process without an agent had sent (ledger-without-agent)

- **Found by** a developer (a model), as the remainder of [an earlier fix](ledger-omits-lease-traffic.md).
- **Symptom.** A command in a stopped home, the final handover and a restarted standby's polls were in no ledger.
- **Cause.** Their count was only in memory.
- **Fix.** Each such write first updates `state/pending-traffic-v1`, and the home's next agent enters that as overhead.
- **Cost.** One unsynced write of 8 bytes per write to the socket. A power loss or a full disk can lose the count, because no disk may delay a withdrawal.
- **Second fix.** A standby's requests reached the ledger only with a takeover, and `studio standby join`, `list` and `promote` never. Each response of the replication now has the standby's count, and the next
  request says what the agent has recorded. The commands add to the same file under a lock, and a running agent reads it every 10 s. With both homes and their commands behind one counting proxy, the
  ledger had 15,085 of 72,195 bytes before, and 74,032 for 74,008 afterwards.
- **Rejected by reasoning.** Ledger entries in the standby's own store: only a reconnection merges them, and the agent's comparison of each minute would delete them.
- **Its cost.** Two optional fields in the replication, which 2f407166 ignores, and a read of the file for each response. A connection that ends between a response and the next request counts that response's bytes twice.
  A write to the socket waits up to 20 ms for the lock.
- **Limit.** A standby that never connects again keeps its count, and a join that fails has no home to store one in.
- **Tests.** `TestLedgerIncludesACommandInAStoppedHome`, `TestLedgerIncludesTheTrafficOfAStandbyAndOfCommands`, which replaces the expected failure, and those of package `pendingtraffic`.
