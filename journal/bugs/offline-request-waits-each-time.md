# In a long outage, each request for a mix took 30 s to fail

- **Found by** a tester (a model), on real processes with a stopped node.
- **How it showed.** A minute into the outage, `mix create` and `mix refresh` with a partner each failed after 30 s.
- **Cause.** The read of the partners' entries waited for the coordinator's full timeout, however long the outage had lasted.
- **Fix.** That read ends once the outage has lasted 30 s and the request 8 s. Both commands now fail after 8.0 s, and a request 1 s before the node's start still succeeds.
  The [lists' rule](lists-hang-in-an-outage.md) was rejected here, because a request would fail in an outage of 8 to 30 s, and before the client has noticed the end of a longer one.
- **Cost.** A request fails that begins 8 to 30 s before the end of an outage of over 30 s. The outage includes the reconnection: at 20 kbit/s and a round trip of 2 s,
  a request 2 s before the link's return failed once in two runs, and none after it.
- **Left.** A request that states the model and every weight reads no entry. It still waits 30 s, as every other change does.
- **Test.** `TestQueryOfAChangeWaitsOnlyForTheRestOfTheOutagesTimeout` covers the rule. Its use by the commands was checked only on real processes, because it takes over 30 s.
