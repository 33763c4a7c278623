# Nodes that run, but slowly

## Problem

At commit 1dd2685 a burst of 300 mixes had a p99 of 2.1 to 2.4 s, and 5.5 s with a dead leader. With a leader that lost 30% of its
packets it had 22 to 42 s, and with a follower whose disk did 20 operations per second 10 to 14 s. Heartbeats have their own
connection, so they kept such a leader in office. The only test of a follower was the age of its proposals, with a limit of 2 s,
and a disk that adds 0.9 s to each of 12 rounds stays below it.

## Design

Each node measures itself and puts the result in its pings. It is degraded if a majority without it is 4 times better. So an
overloaded cluster degrades nobody, and a majority always remains. A network measure is that of the worst among the best peers that
form a majority with the node, so one lossy peer does not raise it.

## What was tried

| Attempt | Result |
|---|---|
| Probes on both connections, with a mean over 1 s | In simulation it usually found a lossy leader within 3 s. On real machines it took 8.4 s, and the p99 was 10.3 s against 4.9 s. A busy TCP connection repairs most losses within a round trip, and its rare long stalls hit the two peers at different times. |
| The kernel's count of retransmitted segments, by itself | Detection in 1.3 s. It also stays high on an idle node, which therefore does not flap. |
| A probe mean that falls half as fast, over the worse of a peer's two connections | Fixed the one simulated run in about 1,000 that took over 5 s. Probes remain for other systems, and for stalls without loss. |
| The median of 5 log writes, by itself | 1.2 s when writes took 0.2 s, but 2.3 to 2.6 s when the first took over 1 s. The p99 was up to 6.3 s, against 4.2 s for a dead node. |
| One write of 0.4 s counts by itself | The table below. The price is that one stall of 0.8 s moves a node's studios. |
| Holding every kind of degradation for 5 s | Seed 3134: a follower lagged because its leader was lossy, and stayed degraded under the next leader. A follower now forgets its lag when its leader changes. |

A transfer of leadership needs the successor to receive the whole log over the lossy connection. So a degraded leader steps down
after 0.2 s, and its ping tells the followers to elect at once.

## On separate machines

Clusters of 3 and 5 nodes shared five machines of 2 vCPUs. For each, 40 real agents with synthetic training ran 300 `mix create`
commands within 8 s, and the fault began after 2 s. A dead node was cut off from all others. No command failed.

| p99 of each run, in seconds | 3 nodes | 5 nodes |
|---|---|---|
| Healthy | 2.4, 2.7, 2.2 | 1.7, 2.4, 3.3 |
| Dead leader | 4.5, 4.3, 4.6 | 4.4, 4.9, 3.9 |
| The leader loses 30% of its packets | 4.2, 3.4, 4.7 | 3.2, 3.7, 3.5 |
| The leader's disk does 20 IOPS | 3.1, 3.1, 2.8 | 2.4, 2.4, 2.5 |
| Dead follower | 4.2, 5.1 | 3.4, 4.0 |
| A follower's disk does 20 IOPS | 5.6, 5.6, 5.0 | 4.6, 4.7, 4.8 |

A slow follower was noticed after 0.8 s, yet cost up to 1 s more than a dead one. The likely cause is the leader's nearly saturated
CPU, which takes that node's studios and still replicates to it. With the 3 nodes alone on the machines, a slow follower gave 3.7, 3.4
and 4.4 s, a dead one 3.5, 4.9 and 4.6 s, and one healthy run 3.8 s.
