# The promises under load at 665012b

An independent tester (a model) recorded the protocol's and the commands' requests under load and faults, and checked them with its own rules. It wrote the
check for 9419890, where it found load5/01 to 07. The developers repeated it on 665012b.

It has 19 loads on 3 or 5 nodes: kills, pauses, partitions, power losses, full and rolled-back disks, membership changes, recoveries, restores, offline backups,
workers, approvals, vetoes, studio backups, a large external model, a color model, and the upgrade from each release. 18 passed, as did four directed checks of
lossy recoveries and expired nodes.

**The other load** failed. It joined beside a running agent, which 669826f refuses, so one studio never returned. With the agent stopped for the join, it found
[a drop that was undone](bugs/rejoin-undoes-shown-drop.md), and a difference in a failed mix's version that stays. Two further runs, with other seeds, passed on ace102c.

**Exemptions** that the tester added: a mix may return to `queued`, and may fail at a recovery that warns or, for a retired model, at the upgrade. Mixes that were
live during a deliberate loss have weaker rules. A removed studio's mix may differ from the coordinator's while its outcome is unknown. No events are expected from before an upgrade has ended,
owners change no consent during one, and the reports of designer4/04, load5/04 and load5/05 are ignored. Directed scripts for the last two pass.

**Not checked:** the privacy of uploads, 600 uploaders, convergence, and the data sets. Most promises about the designer's commands, consent and workers are checked in part.

**Unreleased builds** at feature level 3 cannot share a cluster. Beside nodes of 9419890, the rule of a51cf25 forks the state, and the command of 435f130 stops them
(review5-cluster/01 and 02, found by another independent tester, a model). Neither happens in an upgrade from 178d49d. Stop all nodes of such a build before you upgrade them.
