# Deposits at the partner

## Problem

The coordinator could store deposits, but no agent made one. A deposit outlives the session in which consent was checked, so the
agent needs a rule for each way in which the coordinator's copy and the owner's wishes can drift apart: crashes, restores, joins, older
homes, and pairs that change. These choices were reasoned, and the rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Control | A pure plan from the coordinator's list, the policy, the bases and the waiting mixes; one step at a time | A handler per event needs one for each way of missing an event. |
| Crash | Only the key and the sources are stored. A listed digest continues with its keys, and any other is sealed again. | A stored payload would return after a withdrawal under a key that the excluded studio has. |
| Styles that started from a withdrawn one | The header names them, and the coordinator deletes both in one entry | The agent could add them to its commit, but a stopped or stale home does not know them. Deriving them from the consent misses a child that was widened since. |
| New requesters | A flag in the session, and a listing at most every 10 ms per studio | Polling leaves a window before the laptop sleeps. The catalogue is far larger than the keys. |
| Key at the join | A profile with only the key, after the join | A key in the enrollment must exist before the home's migration, which takes a keyring for an earlier release's. |
| Offline use | Its own decision, and a list in the commit point's digests | A field of the consent cannot be stored below level 4, where the report would then never end. |
| Stale home | Deposits per mix | Nothing at all would stop mixes that live rounds allow. |
| Smaller models | A deposit for each image size of the permitted studios | On demand, each first mix of a small and a large studio needs both awake. All sizes always would cost minutes of training. |

## What the tests found

- The node copies an upload's header field by field, and dropped the parents. Only three of ten withdrawals showed it: the others end every
  deposit of the studio, or the running agent's own plan withdrew the child a moment later. The test of a stopped home isolates the rule.
- Without the digests' list, the property test finds in under 100 runs that an owner's confirmation of a stale home turns offline use on again.
- A pending `invite --replace` deleted the deposits, and a running agent would have uploaded them again at its next listing. The coordinator now
  refuses standing deposits until the invitation is used or expires.
- On real processes, a deposit of 2,000 pairs outlived a deleted pair by several seconds, because only uploads consulted the file watcher. It is
  now polled four times a second while a deposit exists, and the deposit was gone within the trial's first second.
- After a studio joined again, the catalogue still had its old key for a moment, and partners wrapped for the lost home again. The end of a
  studio's key now also ends its published one.
