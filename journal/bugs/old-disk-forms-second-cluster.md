# An old disk from before a growth formed a second cluster

IDs: replica/03, membership/02. Found by an independent tester (a model).

One node of three, or two of five, restarted on disks from when they were a majority. They elected a leader, answered with the old
state and acknowledged writes, and could make the good nodes stop. Recovery took its peers from the old disk, and a node that later
learned the newer membership stored it and went on leading.

## Fix

- A node keeps its latest committed membership in `identity/membership.json`, and starts from it. The profile's list of nodes was
  not used: it has no position, so a stale one cannot be told from a newer one, and no Raft IDs, so it misses an image from after
  `cluster recover`.
- A node whose log lacks a committed membership neither leads, campaigns nor serves.
- A node that waives a report or has fewer than two peers waits 0.6 s, and peers announce the membership after one missed ping.
  This covers a rollback of the whole home beside running peers. The seeded test showed that announcing only to unhealthy peers
  was too late for a quick restart.
- If two committed histories meet, the later epoch wins, and then the larger membership (`protocol/fork.go`). The position cannot
  decide, because restarts raise the old side's term.

## No rule helps if the whole home is old and no newer node is reachable

Take two runs. In the first, a cluster of one node never grows, and its node restarts. In the second, it grows, and the node restarts
on a copy of its home from before, cut off from the others. The node has the same files and receives the same messages, none, in
both. It must serve in the first, so it serves in the second. Only a record outside the machine could tell them apart.

## Tests and cost

`TestOldDisksFromBeforeAGrowthFormNoSecondCluster`, which fails in 44 of 60 seeds on commit 178d49d,
`TestKnownMembershipDoesNotPreventRecovery` and
`TestNodeWithStateFromBeforeAGrowthWaitsForTheNewMembers`. A single node, and a node beside a suspended one, starts 0.6 s later. A
follower does not serve between learning of a member change and storing it.
