# Three limits of replication that stay open

IDs: K14, K15, K16. They were recorded by the project's developers (models). None was fixed, and each has an expected-failure test.

- **K14: a diverged node answers until a peer's hash shows the difference.** Before that ping, its inputs are those of a correct
  node, so it cannot know. The only remedy is to hold each answer until a majority has confirmed the state's hash, which adds a tick
  and a ping to every round. The 8 s come from hashing 1/32 of the live records per tick. The node keeps its data, and its
  message no longer advises an unconditional replacement. Test: `TestKnownBugDivergedNodeAnswersUntilAPeerAnnouncesItsHash`.
- **K15: one disk stall, or CPU starvation, moves a node's studios.** It costs reconnections and repeated uploads, and no data. Waiting for
  a second slow write was measured in [degraded-nodes.md](degraded-nodes.md) as the median by itself, which raised the p99 beside a slow
  disk to 6.3 s. Test: `TestKnownBugSingleDiskStallMovesTheClientsOfANode`.
- **K16: a follower that lags by more than 5 s gets every entry from the leader.** It needs that one link to be faster than all uploads. A
  fix must fetch entries from the other followers, which is a new part of the peer protocol and was not attempted.
  Test: `TestKnownBugLaggingFollowerGetsEveryEntryFromTheLeader`.
