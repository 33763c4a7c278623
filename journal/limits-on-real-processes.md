# The coordinator's limits on real processes

Each row is one run on a loaded host, with at most 2 GiB for each process and a timeout for each call. The first table used three nodes and a client that skips the agent's own checks.

| Limit | At it | Above it |
|---|---|---|
| A cohort of 2 to 6 | Accepted | 1 and 7 are refused |
| A budget of 400,000 bytes; a designer's name of 128 | Accepted | Refused |
| A request of 256 KiB | Accepted | Refused, with HTTP status 429 and no refusal code |
| A `Hello` of 16,384 mixes | Synchronized in 0.16 s | Refused |
| A catalogue entry of 64 KiB; 1,024 origins in a check | Accepted | Refused |
| A list of 1,000 studios; a consent of 128 KiB | Accepted, and then restricted in 0.07 s | Refused |
| 512 standing deposits, each with 64 parents | Stored in 5.2 s, and ended by one restriction in 0.08 s | The 513th is refused, and all 512 stay. So is a 65th parent. |

Each refusal names its limit. All took under 0.1 s, with the client's start, except that of the 513th deposit, which was not timed alone. No node exceeded 180 MB.

| Load | Result |
|---|---|
| 12 studios, each with 400 sessions of 260 KB of empty entries | The node peaked at 589 MiB, and another studio's 15 restrictions took at most 0.1 s each. [Before](bugs/several-studios-exhaust-a-node.md), it ran out of memory after 13 s. |
| 516 mixes that wait for a stopped studio, with a partner that deposits per mix | Another mix with that partner completes. |
| 300 such mixes when that partner returns | 2 ms of a node's CPU time per mix, against 15 before the grants |
| 200 mixes while a partner changes its list every 3 s | All complete in 12 s and 1.4 MB, as without changes |
| 10,100 mixes, the limit of a requester, that wait for a partner without offline use | The next is refused in 7 ms, and two restrictions take 0.7 and 0.4 s. After that partner returns, all complete in 139 s with one upload. The node peaks at 633 MiB. |

The ten scripts of the previous round's limits all pass, with 4 GiB per process. They cover disjoint hours, the catalogue's downloads, a flood of reads, the roster's size, invitations, a storm of
reconnections, fair shares, the usage report, reconnection with known mixes, and lookups among many mixes.

**Not tried on real processes:** 128 connections, 512 calls, the exact rates, the pools of bodies and downloads, and 4,096 deposits in all. With 530 concurrent calls the client dialed more connections than the rate of
handshakes admits, so that run did not reach the limit on calls.

## The budget after a node's loss (K6)

It stays open. The bytes that a lost node has received can be saved only by sending them to its peers as they arrive. Through the log, that doubles the replication of large deltas, which is what limits
the cluster. It would also not suffice: a link of 1 Mbit/s and 200 ms has 25 KB in flight at the crash, so any delta above 375 KB still exceeds the budget. Abandoning the round instead sends the same bytes
in the next one. A deposit of real photos has about 27 KB, so it can be repeated many times within the budget.
