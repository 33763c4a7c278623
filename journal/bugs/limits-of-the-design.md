# Recorded limits: which have a fix, and which stay

IDs: K7, K8, K11, K12, K13, K19, K21, K23 to K33, K35, K36, K37. They were recorded by the project's developers (models). Each was
compared with the promises. Unless a test or a run is named, the reasons below are arguments from the code, and no fix was built.

## Open, with an expected-failure test

- **K11: an old copy of a home shows an older version until the agent connects** (promise 3, for views; nothing trains on that version).
  With a copy of the whole home and no connection, the agent has exactly the inputs that it had when the copy was made, and then the
  same answer was right. So only showing no mix while offline would avoid it, and `TestNoOlderVersionIsShownAfterPowerLoss` and offline
  drawing require the opposite. A copy of `state/` alone is [fixed](old-state-shows-older-version.md).
  The view says that it may be out of date.
  Test: `TestKnownBugOldCopyOfAHomeShowsAnOlderVersionUntilItConnects`.

## Fixed

| ID | Where |
|---|---|
| K19, deleted ledger entries | [rebuild-returns-deleted-ledger-entry.md](rebuild-returns-deleted-ledger-entry.md) |
| K21 | [reading-pairs-loses-the-task.md](reading-pairs-loses-the-task.md) |
| K36 | The coordinator stores deletions: [deletion-unconfirmed.md](deletion-unconfirmed.md). One that was made offline, in a home that is lost before it connects, has no record anywhere. |

## Stated limits, which break no promise

| ID | Limit | Why it stays |
|---|---|---|
| K7 | A restart beside a dead, unsuspended node waits | A restarted node cannot tell its own disk from an older copy. The missing node may be the only other holder of an acknowledged entry, so serving without it could lose that entry. The promise is that data survives, and it does. |
| K8 | `cluster recover` with a copied disk or a lost majority | The acknowledged entries are then on no surviving disk. The promise excludes both cases. |
| K12 | A node cannot tell a delta from other data | Any bits can be encoded as a delta within the norm limit. A studio's trainers and workers are trusted. In a round of two, the average and one's own delta determine the other. |
| K13 | An export holds teachers; leakage has no formal bound | The teachers are what draws the own styles. The control at 256 pixels was [repeated](../leakage.md), and passes narrowly. |
| K19 | A lost generator cannot be trained again after the weight retention, or for a retired model; a damaged byte costs its record | The inputs no longer exist, and the storage bound requires their deletion. The promises state both limits, and a studio backup restores the generator. |
| K23 | A failed write ends the process | This is the promise. After a failed fsync the page cache no longer shows what is durable. No failing device was available here either. |
| K24 | The upgrade is one-way, and fails mixes of retired models | An older release cannot apply newer log entries, and the retired models cannot be trained. 3d0b470 was not a release. |
| K25 | Unsealed heads stay in manual backups and on former nodes | No process can reach those copies. |
| K26 | A compromised node can forge data, also a checkpoint | Nodes are trusted. The hash chain has no key, so a digest of the checkpoint in it would be forged along with the checkpoint, and an agent that holds no earlier version has nothing to compare. Against accidents there are the store's checksums, TLS, the nodes' state hash and `verify`. The chain's format is fixed, and the docs say that a checkpoint is trusted. |
| K27 | An agent trusts a revoked node until it meets another | An agent that reaches only that node receives no other information. Short-lived node certificates would stop a cluster whose administrator is away. |
| K28 | A worker's token does not expire and covers every style | A worker runs the tasks of every style. Revocation is immediate. A scope would be a new feature. |
| K29 | A local user can take a stopped agent's port | A browser cannot authenticate an `http` server. What it sends is a session that ended with the agent, and the page's port is new at each start. |
| K30 | Admission shows whether two studios share | A mix runs only if they do, so its outcome shows the same. |
| K31 | Useless deltas within the norm limit | A node has no images with which to judge a delta. Clipping bounds the effect. |
| K32 | A copy of a home takes over while the original is offline | It has the same key, and a restored home must be able to take over. Both report the conflict, and a new invitation revokes the key. |
| K33 | The final trunk is rounded after missed rounds | All members get the same rounded weights, and `verify` recomputes them. A late upload is refused, and is in no version. |
| K35 | The rounds contribute less than the project's own thresholds | These are measured figures of the method, and docs/method.md gives the controls. The brief sets no threshold. The built-in models are fixed. |
| K37 | Two-dimensional Group 3 TIFF is refused; `go install ...@latest` fails; PyTorch differs by up to 2 levels; `verify` reports a restore's discarded rounds | The file is named as unsupported. Go refuses that form for a module with a `replace`, which the static binary needs, and the README installs from a checkout. The two libraries round differently. A restore does discard those rounds, so the report is right. |
