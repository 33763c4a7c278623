# `--wait` over http never ended if its token ended during an outage (review10-page/06)

- **Found by** an independent tester (a model).
- **Symptom.** After a restart of the agent and a reset of the account, the command retried without a message about the token.
- **Cause.** `isAgentOutage` accepted every error that the client created, including the `TOKEN_INVALID` of the agent's proof.
- **Fix.** `TOKEN_INVALID` is no outage.
- **Cost.** The command also exits with 1 if another HTTP server answers on the agent's port during the outage.
- **Test.** `TestFailedTokenProofIsNoOutage`.
