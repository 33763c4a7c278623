# A withdrawal without an agent ignored the agent's proxy

clients/07, found by an independent tester (a model).

- **How it showed.** `studio share none` could not reach the coordinator after the studio had replaced its proxy.
- **Cause.** Commands used the proxy of the join.
- **Fix.** The agent stores its proxy in the home's profile, and they use that. The first version also gave it to a new standby, which then depended on a proxy of the agent's machine. Now neither a standby nor a restored home inherits it (`TestProxyOfARunStaysInItsHome`).
- **Cost.** A proxy that only the environment names must also be in the command's environment.
- **Tests.** `TestRestrictionWithoutAnAgentTakesTheAgentsRoute`.
