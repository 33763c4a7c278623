# `studio standby remove` failed in the removed home although it took effect

Found by a tester (a model), on real processes.

- **How it showed.** The command exited with 1 and "may or may not have taken effect". With 2f407166, it failed in one of two runs.
- **Cause.** The standby forwards the request. From the removal on, the agent writes nothing to that home, so that it cannot learn the rotated keys. That includes the response.
- **Fix.** If the coordinator listed the command's home as that standby before a failed call, and refuses its key afterwards, the command succeeds.
- **Rejected by reasoning.** Letting this response through needs an exception in the agent's guard, and another in the standby, which aborts its requests when the replication ends. Refusing a forwarded
  removal would stop an owner who reaches only the standby.
- **Cost.** One more read of the lease per command, which can take 6 s without the coordinator.
- **Left.** A caller of the API, or of `--agent` outside that home, still gets an unknown outcome.
- **Test.** `TestStandbyRemoveSucceedsInTheRemovedHome`.
