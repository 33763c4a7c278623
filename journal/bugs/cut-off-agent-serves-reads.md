# A cut-off previous agent served a removed account, and ended new workers (standby/19, clients/04)

Found by independent testers (models).

**How it showed.** After a promotion, the resumed laptop served a removed account's photos without a time limit. A previous agent that started offline told
its successor's new workers that their tokens were revoked, and they exited.

**Cause.** With a standby that is out of sync, reads skipped the confirmation, and nothing else noticed that the agent was cut off.

**Fix.** A read or a worker's request then needs a confirmation of the last 2 s, and a call of the coordinator one of the last 30 s. Both clocks count, because
the monotonic one stops during sleep. A new process has no confirmation.

**Cost.** While the standby is out of sync, reads cause one round trip to the coordinator per 2 s. If that is unreachable too, only an owner on the agent's
machine can read and draw, as the manual had said.

**Tests.** `TestCutOffAgentAnswersNoReadAfterAPromotion`, `TestUnconfirmedAgentSendsWorkersToTheOtherHome`.
