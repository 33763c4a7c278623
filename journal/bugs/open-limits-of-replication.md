# Three limits of replication, narrowed

IDs: K14, K15, K16. They were recorded by the project's developers (models).

## K14: a diverged node answers until a peer's hash shows the difference

- **Fixed part.** A restart made a node forget that its state differs, and it served until its first comparison. On separate processes,
  a node that rounds/02 had forked served after 4 of 12 restarts. It now serves only after one comparison, and served after 0 of 12.
  Test: `TestStartedNodeServesOnlyAfterAVoterHasConfirmedItsState`. Cost: a start waits for a tick and a peer's ping.
- **Open.** Before the ping that shows a new difference, a node's inputs are those of a correct one. The only remedy is to hold each answer
  until a majority has confirmed a hash that covers it. That adds a tick and a ping to every round, and needs all live records in every hash
  instead of 1/32, which takes about 1% of a node's CPU at 3,000 mixes. It was not built, and would not cover memory that is corrupted after the hash.
  A shorter period than 32 ticks would shorten the 8 s in proportion, and raise that CPU time in the same proportion. It would remove no wrong answer before the first comparison, and was not built either.
  Test: `TestKnownBugDivergedNodeAnswersUntilAPeerAnnouncesItsHash`.

## K15: one disk stall, or CPU starvation, moved a node's studios

- **Cause.** One write of 0.4 s counted by itself, because the median of five had taken 2.6 s to notice a slow disk
  ([degraded-nodes.md](../degraded-nodes.md)).
- **Fix.** A write now needs a second one of 100 ms among the last five, or must reach 1.6 s. With the 0.4 s of confirmation, a single stall
  moves the studios after 2 s, about when they would leave a paused node. The measure that peers compare is unchanged, so no node is
  degraded that was not before. Test: `TestOnlyRepeatedOrLongDiskStallsMoveTheClientsOfANode`, in the simulated cluster.
- **Cost.** A disk that stays slow is noticed up to 1.2 s later. The p99 on separate machines was not measured again.
- **Unchanged.** A node that is starved of CPU, and so 4 times slower than a majority, is degraded. That is the promised reaction to a slow node,
  whose studios would otherwise delay every round of their mixes.

## K16: a lagging follower gets every entry from the leader

- **Fixed part.** A follower dropped its copies of shared proposals after 10 s, so the leader sent no reference after 5 s, although the
  bound of 384 MiB was far away at ordinary rates. They now stay for 2 minutes within the same bound. In a model of a link that carries half of
  the uploads, a follower that had missed 10 s stayed 50 entries behind, and now catches up within 30 s. Test:
  `TestFollowerCatchesUpOverALinkThatIsSlowerThanTheUploads`.
- **Cost.** A follower that was down gets more references for which it has no copy. Each failure costs it 1 s and a reconnection, and
  suspends references for twice as long as the previous one.
- **The rest.** Beyond 60 s or 288 MiB of lag, the leader's link still had to be faster than all uploads. On real processes, each connection to one node carried 16 MB/s, studios uploaded
  23 MB/s, and that node was down for 28 s. Its lag grew from 4,300 to 23,800 entries in 270 s, and it applied none in the last 60 s.
- **Fix.** A follower keeps its copies for as long as the leader's log would serve it, 2 GiB. Those beyond 288 MiB go to unnamed files, encrypted with a key in memory. The leader keeps
  records per reachable peer, so it sends no reference for a copy that a stopped node has missed, which removes the cost above. The same node caught up after 240 s, with at most 805 MiB in its samples.
  After 12 s of downtime it took 105 s. Fetching the entries from another follower was not built, because it needs a new exchange and concurrent reads of the log.
- **Cost.** Up to 2 GiB of temporary disk space while a node lags. A follower without it, or of an earlier release, now gets references that fail, each for 1 s, up to twice a minute.
  The first of three runs had a gap of 1.6 s in the acknowledgements, on a host with a load average near 50. Its cause is unknown. The others had 0.16 and 0.27 s, and the old build 0.16 s.
  A tester's (a model's) three runs without a further fault had 0.92, 0.22 and 0.37 s. A probe on that host saw single syncs of up to 0.9 s at other times, so its disk may be the cause.
  A kill of the lagging node or of the leader, and a pause, while the files were in use, left no file and no wrong version. A full disk was not tried.
- **What remains.** The link must carry the uploads of the leader's own clients, of which no other node sends a copy. After an election, the new leader sends the backlog whole.
- **Tests.** `TestFollowerThatLagsBeyondItsMemoryGetsReferences` replaces the expected failure. `TestEntriesThatAnUnreachablePeerHasMissedAreSentWhole`, `TestDamagedSpilledCopyCountsAsMissing` and
  `TestCopiesStayBoundedWithoutAUsableDirectory` cover the rest.
