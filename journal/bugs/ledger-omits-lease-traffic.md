# The ledger omitted the lease's traffic

code/09, found by an independent tester (a model).

- **Symptom.** With a standby, the ledger had 9,700 of 40,000 bytes.
- **Cause.** The lease outlives an agent, so it has its own connection, which counted nothing.
- **Fix.** That connection adds its writes to the running agent's counter. What the process sent before, also as a standby, enters the ledger when its agent starts.
- **Not changed.** The lease stays outside `--max-uplink-kbps`, because it must not wait behind an upload. Only an agent writes the ledger, so it lacks the
  requests of a process that starts no further agent: a standby's polls, the handover after a stop, and a command in a stopped home. None of them has weights.
- **Test.** `TestLedgerIncludesTheTrafficOfTheLease`.
