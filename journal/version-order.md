# Version order across an agent's restarts

## Problem

Run 6 of the [promise check](promise-check.md) counted 3 deliveries of an older version to an agent that had lost power. `verify` accepted them,
because it compared deliveries only within one process.

The agent stores versions and statuses without a sync, and relied on the fsync before each upload. A studio that is skipped, slow or done uploads
nothing, so up to 10 s of versions, until the ledger's next flush, were not durable. After a power loss it resumed from the older stored version.
The histories of that run were not kept. A test reproduces the case on a file system that drops unsynced writes: version 3, then version 1.

| After a restart, could the agent | Before | Why |
|---|---|---|
| Be delivered an older version | Yes | Each update of the catch-up counted as a delivery |
| Train on or upload for one | No | Work waits for the version of a status from this process, and sessions begin with a linearizable read |
| Show one to a designer | **Yes**: 3, then 0 | Until it connects, it shows its stored records. A complete mix could also reappear as running. |
| Show one after the coordinator's restore | **Yes**: 2, then 0 | Only the client kept the high-water mark against the failed status, and only within one process |
| Show one without any restart | **Yes**, briefly | A call's response could be ahead of the session, and was shown but not stored |

No checker saw the last three, since a history does not record the local API.

## Options

Only the last was built.

| Option | Cost | Verdict |
|---|---|---|
| Sync each version before it is delivered | One serial fsync per version, in the loop that also reads the acknowledgements | Does not cover a wiped, rolled-back or restored state directory |
| Download a checkpoint instead of the lost updates | A checkpoint per mix and restart, on a 1 Mbps link, and a new request | The agent cannot tell which mixes lost updates |
| Replay up to the session's first status before anything is delivered, and sync only before a view | No fsync between a version and its training | Kept |

The lost updates are downloaded again under any option but the second, because bytes arrive before they can be synced. They are still `version` records
in the history. **The `delivery` record moved** from the client to the agent's `deliverVersion`, which is now the only way from the chain to training. In
return `verify` compares deliveries across a studio's processes. The old check's valid history contained exactly this case, and now it is a seeded fault.

A view waits for an fsync only if a mix has advanced since the last one, so a busy studio's uploads usually cover it.

One limit remains. An agent whose state directory was replaced by an older copy shows that copy until it has connected, and says that it is not connected.

## Check with real processes

40 agents with real training were killed four times under load. SIGKILL also drops the store's buffered writes. The driver recorded every view.

| Build | Acknowledged deltas | Older deliveries | Older views |
|---|---|---|---|
| Before, 100 live mixes | 30,064 | 17. The new `verify` reports all of them, and the old one none. | 49 |
| After, 30 live mixes | 16,419 | 0 | 0 |
| After, 300 live mixes | 33,704 | 0 | 0 |

## Cost

`sketchmix simulate scenarios/peak.json`, alternately, on 8 vCPUs that other builds and tests shared.

| Build | p99, s | CPU time of all processes, s |
|---|---|---|
| Before | 19.1, 22.6, 20.9, 18.9, 19.6, 22.9 | 207, 200, 208, 199, 206, 192 |
| After | 34.2, 21.3, 22.8, 18.1, 21.8, 20.2 | 216, 205, 202, 196, 213, 195 |

The median p99 is 20.2 s before and 21.6 s after, at equal CPU time. Each build won three of the six pairs, so these runs resolve no difference of that size.
