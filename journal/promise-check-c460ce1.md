# The promises under load at c460ce1

An independent tester (a model) wrote this check for 11da18a, where it found load6/01 to 04. The developers repeated it on c460ce1: 11 loads on 3 or 5 nodes,
each with 130 s of faults. They include kills, pauses, partitions, power losses, damaged and full disks, membership changes, recoveries, backups, approvals,
vetoes and the upgrade from 178d49d. The ten without a deliberate loss lost no acknowledged delta, and `verify` found no violation in them. No node diverged.

Five loads had no report. The others had these:

| Report | Judgement |
|---|---|
| Nodes exited, in two loads | Their disks were full, or they had been removed. |
| One upload preceded a required approval | That agent still ran 178d49d, which has history/01. |
| A read returned another consent than the last `SetSharing` | The testers traced such reports in earlier runs to a new join, which replaces the consent. [A later check](promise-check-6021c4e.md) traced these three to it too. |
| A studio showed `failed` for `partial` mixes | The known issue failed-then-partial, in the load that removes studios. |
| A lossy recovery undid shown drops | A bug, [fixed since](bugs/lossy-recovery-undoes-shown-drop.md). |

**Exemptions** that the tester added: a started mix may be `queued` again, a deleted mix needs no generator, a late or unconfirmed veto need not drop the studio,
and a recovery from a lost majority may fail mixes. Before the upgrade, clients send no skips, and agents keep their homes. The lossy load has a reduced checker.

**Not checked:** the privacy of uploads, 600 uploaders, convergence, degraded nodes, connection limits, wrong clocks, packet loss and real restores.
