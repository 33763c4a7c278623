# A waiting standby refused a withdrawal

standby/25, found by an independent tester (a model).

- **How it showed.** `studio share none` failed in a running home that waited for the other one, and a partner received the style.
- **Cause.** Only an unlocked home could restrict without an agent.
- **Fix.** A standby without a connection stores and commits restrictions itself. That covers sharing, policies, the pause, tokens and workers, as in a stopped home.
- **Cost.** The acting agent is stale until the two homes connect.
- **Tests.** `TestWaitingStandbyStoresRestrictions`, `TestPauseAndPoliciesNeedNoAgent`, `TestRevocationsNeedNoAgent`.
