# Independent check of deposits and reuse

A model that wrote none of the code ran the unchanged program as separate processes on one busy machine, with 16-pixel data.

## Method

Seven agents with nine styles requested mixes on 3 or 5 nodes, behind a proxy. Nodes were killed, paused, partitioned, emptied and rolled back,
and the cluster was recovered and restored. Agents slept, froze and crashed. Owners narrowed lists, also with the agent stopped, deleted and edited
pairs, paused, required approval, turned offline use off, vetoed, left, were removed, revoked and invited again, and restored or lost their homes.
Each run ended with mixes whose partners were all dead, as was a minority of the nodes.

A checker that shares no code with the program compared the commands' output and the agents' histories with 42 rules. It detected a planted violation of each. In short:

- After a confirmed restriction, no deposit that it ends is delivered or averaged, and no generator that it shaped is reused.
- A version has at most one deposit per member. A generator has exactly the members that were not dropped, and survives SIGKILL bit for bit.
- Each delivery is in its owner's `studio uses`, `studio mixes` and events.
- Every mix ends, each drop has a cause, and none waits for a partner that went to sleep with current deposits.

Another 61 scripted cases each apply one event to a small consortium.

| Commits | Runs | Node faults / owners' actions | Mixes | Deliveries | Reuses | Violations |
|---|---|---|---|---|---|---|
| e95a7118 to ecb25b65 | 7 | 94 / 307 | 3,984 | 8,224 | 4,800 | 4 stuck mixes and 11 reuses, by the first two bugs below |
| 7368ab7a to 6e291c77 | 10 | 163 / 661 | 6,934 | 14,039 | 7,865 | 0 |
| 3aa33a7e | 4 | 56 / 174 | 2,144 | 4,326 | 2,321 | 1 drop without a cause, by the last bug |

All 61 cases passed on 3aa33a7e.

## Replacements

A mix now waits for a partner's next deposit, so three rules were added, each with a planted violation: a replacement is the member's own, it has a cause, and the generator
names its revision. A partner that still consents may not be dropped, and a pause must survive a home's rollback. Accepting either revision, as first proposed, would have hidden
that a generator which was trained again named the replaced one (2 of about 1,800 mixes, fixed in 45954f49).

On f8ffe791 and 0cf30be4, eight runs with 3,988 mixes, 7,109 deliveries, 4,186 reuses and 100 node faults had no violation, and all 69 scripted cases passed.

Three tests had become less strict with that change, and were restored in 3195a561.

## Bugs

| Bug | Found by | Fixed in |
|---|---|---|
| A mix did not end if its last partner's deposit ended between the version and the download. | Load | ce8387ea |
| A generator was reused although the requester had deleted a pair of its own deposit in the origin. | Load | 0d0c6ab5 |
| In an older home, `studio share` confirmed a wider list that was not in force. | Load, in an aborted run that is not counted | 370e6a7f |
| Outside the active hours, an edited pair did not end the deposit, so partners still received it. | Case | 9de1fa7d |
| After a change of the sharing or `studio resume`, the status said `ready` before the deposit existed. | Case | 8f787008 |
| If a requester is revoked and joins again between a mix's version and its end, and a partner adds a pair meanwhile, that partner is dropped as if it had withdrawn. Nobody wraps a key again for the superseded deposit. | Load | [Later](reuse.md#a-deposit-that-ends-after-the-version) |

The load could not find the two that cases found, because it waits for the agent's own confirmation and reads the list of deposits. The cases follow the manual's words instead.

## Exemptions

- A restore of the cluster loses the record of deliveries after its backup. Owners listed 828 of 889 such deliveries. For the rest, the checker
  required only that the holder is named, and only in runs whose restores all had the nodes' rosters.
- Generators, mix records, reuses and ledger entries are not required of a home that was later rolled back or replaced.
- A mix may wait for a sleeping partner after its requester has joined again or lost its home, and after a restore or a recovery.

## Not covered

Loss of unsynchronized writes, corrupt or full disks, 30 days without contact, real photos, workers, agents of 88e3997, live rounds, several styles
of the requester, and two running copies of a home. The checker trusts the agents' histories, and does not recompute the mean or inspect payloads.
