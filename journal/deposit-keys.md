# The keys of deposits in a large consortium

## Problem

Each deposit's key was wrapped for each permitted requester, and each listing named every wrapped key. A studio lists after each commit
point, each reconnection and each other studio's join. `BenchmarkDepositState` runs real agents that each share 15 styles with all. With 100 of them,
keys were more than half of the backup, and one join made every studio download 60 KB. Both grow with the square of the consortium: 500 studios would
store 3.7 million keys. That size was not run with the old design.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Why not |
|---|---|
| Wrap a key when a mix asks for it | A first mix would need its partners online. |
| One key of the whole consortium | Only this has a constant cost per studio. But somebody must hand it to each newcomer, no owner pins anyone, and each revocation needs a new one for all. |
| A pairwise secret, and 16 bytes per deposit and requester | A sixth of the bytes, but still styles times requesters, and again with each revision. |
| One key for all styles with equal lists | A list that widens would open the other styles to the added studio. Lists do not grow with the consortium anyway. |
| **One group key for a studio's styles that are shared with all** | |

A deposit still has a fresh key, derived from the group key and a random salt. The price is that a holder of the group key can open later
deposits, so it must never outlive a holder's permission. No new deposit uses it

- after the coordinator has deleted or replaced one of its wrapped keys. The coordinator marks the deposits, and refuses an upload that has missed the mark.
- after the owner has approved any changed key. The agent counts those itself, so a node cannot hide one.
- after its last deposit has ended.

The existing deposits stay, as they did before. The next one costs one wrapped key per requester, which is what every deposit used to cost.

## Measurements

Single runs at 16 pixels, where a deposit has 11 KB. Those with 100 studios ran on a contended Xeon, so only their bytes compare well.

| | 100 studios, before | After | 500 studios, after |
|---|---|---|---|
| Backup, MB | 41 | 19 | 125 |
| A join: a studio's upload and download, KB | 3.9 and 60 | 0.3 and 1.7 | 0.3 and 1.8 |
| A recovery: a studio's upload, KB | 332 | 184 | 227 |
| A recovery: until all deposits are back, s | 20 | 5.8 | 19 |

The uploads and the backup gain from the group key alone. So does the download, from 15 lists to one, which would still be about 9 KB at 100
studios and 45 KB at 500. The rest is that a listing now names only the requesters that lack a key. The plan also tested each missing public key by
wrapping a key for it, in every step and for every style. It now does so once per listing, which was not timed by itself.

## What still grows

Only for studios that share with all:

- One wrapped key and one pin per requester, about 100 bytes of upload. It is repeated after a recovery, after the withdrawal of all such styles, and for the
  first deposit after a holder's key has ended. At 10,000 studios that is 1 MB, or 8 s of a studio's uplink.
- The nodes store one key per pair of studios: about 45 MB at 500, and by extrapolation 18 GB at 10,000.
- A node reads every profile and every key of the caller for a listing, in pages between which it applies commands. Each join causes one listing per studio.
  Markers of the missing keys would avoid that, but the stored keys are the earlier limit.

So a consortium of thousands must share by lists.
