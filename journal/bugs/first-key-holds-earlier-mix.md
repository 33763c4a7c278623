# After the upgrade from 1dd2685, a mix waited for a key change that never happened (load5/05)

Found by an independent tester (a model). Release 178d49d has it too.

**How it showed.** An external mix of 1dd2685 had no delta of its partner at the upgrade. Once another mix of that requester had completed, it waited without an event, and
`studio approve` said that the requester's key had changed.

**Cause.** The second mix pinned the requester's first key. A mix without a key then counts as a changed key, so that a node cannot obtain an unsealed head. Only a mix with an upload
was exempt. The event comes from the `pause_reason`, which a mix of feature level 1 lacks.

**Fix.** Before it pins a requester's first key, the agent records that requester's live mixes without a key in `mix-decisions.json`, and they continue. The record is no approval.
A mix without a key that the agent learns later still waits. At feature level 1 that is now a problem after a minute, and `studio approve` names the missing key.

**Limit.** If 178d49d has pinned the key, nothing records which came first, so the mix needs that approval. The mix's explanation, `studio mixes` and the page say that it has no key.

**Cost.** One optional field, and one durable write per requester that has such a mix.

**Tests.** `TestFirstKeyIsNoChangeForAnEarlierUnsealedMix`, `TestWaitForAKeyIsAProblemOnlyInAMixWithoutAPauseReason`.
