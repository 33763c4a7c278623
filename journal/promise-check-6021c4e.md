# The promises under load at a524e2e and 6021c4e

An independent tester (a model) extended [the earlier check](promise-check-c460ce1.md). In 29 runs on 3 and 5 nodes, eight Go clients and five agents ran
8,269 mixes under kills, pauses and partitions. The runs had 40 membership changes, 36 recoveries, 28 restores of the cluster, 16 offline backups, 33 full disks,
40 power losses, 150 restores of studios, 360 tasks of workers, 807 vetoes, 38 color mixes, and external models of 1 and 2 million weights.

They showed no new loss and no new wrong answer of the coordinator. The earlier rules detect all 42 deliberately altered records; the new rules have no such test.

| Report | Traced cause |
|---|---|
| A worker was refused after a restore | [A bug](bugs/backup-from-full-disk-is-unrecorded.md) |
| The three consent reads of the earlier check | An error of the checker: a join had replaced the consent 0.5 s before. |
| A narrower consent after a recovery and a restore | The documented intersection, which the restore announced |
| Uploads of agents of 178d49d | consent/01 and agent/05 |
| `failed` for `partial`, and two receipts of one version | The known issues failed-then-partial and load2/02 |
| A logged divergence | Retired nodes held the lost history, and discarded it within 12 ms. |
| One agent's mixes never ended | A recovery that warned had lost its join. |
| Process exits and one hang | Intended exits, and a race in the harness |

**Further exemptions.** A mix that overlaps a restore or a lossy recovery has a reduced checker. Such a loss may discard 5 s of consent changes, and the profiles since
the backup. The rules on local history skip losses of `state/`. An offline veto may miss a mix that ends within 15 s.

**Not checked.** The check covers what a record of requests under load can show. It omits the privacy of uploads, the import of files, the quality of sketches, and most
commands of the administrator.
