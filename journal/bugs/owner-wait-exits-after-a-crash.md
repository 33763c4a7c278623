# The owner's `--wait` exited after a crash of the agent

review11-agent/01, found by an independent tester (a model).

- **How it showed.** An agent with a fixed port was killed and restarted. In the tester's runs, 2 of 80 waiting commands exited with "the token
  belongs to no account", and 28 of 80 at 150 ms per fsync.
- **Cause.** The fix in wait-retries-with-an-ended-token.md made a failed proof final. The agent listens before it replaces a stale
  `agent-address`, so a retry could use the previous process's token.
- **Fix.** The command repeats a call that failed with `TOKEN_INVALID` if the published token has changed during it.
- **Cost.** Two more reads of `agent-address` per attempt.
- **Test.** `TestFailedTokenProofIsRepeatedOnlyAfterANewTokenIsPublished`.
