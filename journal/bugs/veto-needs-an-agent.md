# A veto and `model disable` needed a running agent

Left open by [the one path of restrictions](../restrictions.md), and noted by its developer (a model).

- **How it showed.** While the agent was off, a partner's mix used a deposit, and `studio veto` failed with "no agent is running".
- **Cause.** A home without an agent served neither procedure.
- **Fix.** It takes the mix from the coordinator, or from its summaries in an outage, stores the veto and drops the studio from the mix. It also disables a model and leaves its live mixes.
- **Left.** Without the coordinator, a mix that the home has never seen cannot be vetoed, because a record names a mix by its genesis hash. The style commands need a scan
  of the data directory, which only the acting home may record.
- **Cost.** None.
- **Tests.** `TestVetoNeedsNoAgent`, `TestDisablingAModelNeedsNoAgent`.
