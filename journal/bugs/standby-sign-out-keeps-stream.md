# A sign-out at the standby left the session's stream open

- **Found by** an independent tester (a model).
- **Symptom.** `WatchMixes` delivered a mix that was created after the sign-out.
- **Cause.** The agent sees only the account's token, and the standby ended no call.
- **Fix.** The standby registers the forwarded calls of its sessions, and ends them as the agent does.
- **Cost.** None.
- **Tests.** `TestSignOutAtTheStandbyEndsTheSessionsStream`.
