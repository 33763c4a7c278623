# `studio run` was refused while a command held its stopped home

- **Cause.** `studio share` without an agent locks the records for up to 5 s, and probes the store's lock. The agent tried each lock once.
- **Fix.** Every process waits up to 15 s for the records, so two such commands also run one after the other. The agent waits 2 s for the store.
  A second agent is still refused at once, by the lease's lock.
- **Rejected.** Letting the command treat the lease's lock as a running agent. A withdrawal would then fail while an agent starts.
- **Test.** `TestAgentWaitsForACommandThatHoldsItsHome`.
