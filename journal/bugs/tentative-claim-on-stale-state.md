# A lagging node fenced a tentative agent

A lead from a reading of the code by a model, which the test below reproduced.

- **How it showed.** A follower that had not applied an agent's claim yet answered that agent with `INSTANCE_FENCED`.
- **Cause.** The check of a tentative claim read the node's local state, also on a node that could not serve. A stale state could also pass a claim on, which then recorded a conflict.
- **Fix.** The check is a linearizable read, unless the node already has the caller as the acting agent.
- **Cost.** One round trip between nodes per tentative call.
- **Test.** `TestTentativeAgentIsNotFencedByAStaleState`.
