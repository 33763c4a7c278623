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

## A second tester's runs, after the work on speed

One node with two cores, 16 pixels, and a client that paces its handshakes. Beside it, another studio completed a mix and a restriction about once a second. Those took at most 0.3 and 0.2 s, unless stated.

| Limit of one studio | Below it | Above it |
|---|---|---|
| 128 connections; 512 calls | All accepted | The 129th and the 513th are refused |
| 500 reads per second, for 12 s | All at 450 | At 800, 8,116 of 9,600 are served |
| 500 commands per second | All at 450 | At 800, 6,624 |
| 500 changes of the consent per second | All at 450 | At 800, 7,010. The others meet the limit on calls, because the changes wait for each other. |
| 4 MiB of bodies | 11 offers of 399,999 bytes | The 12th is refused |
| 4 MiB of downloads | | 500 unread `StartMix` streams block that studio's downloads, still after 45 s, but not its reads |
| The node's downloads | | 70 studios with such streams are refused by the node's limit. It peaks at 1,274 MiB, and the other studio takes up to 1.0 and 1.1 s. |
| 4,096 deposits | Stored in 41 s, listed in 0.04 s, and ended by one restriction in 0.06 s | The 4,097th is refused. The last 1,024 take 2.7 times as long as the first. |

No limit counted the calls of all studios together ([now one does](bugs/unread-streams-have-no-common-limit.md)). Extrapolated, over 100 faulty studios with 500 open streams each would take a node past 2 GiB. The rates of downloads, sessions and uploads were not tried.

The other loads used real agents. Each mix had to keep its number and its name, and to complete. `verify` accepted each history that these loads recorded.

| Load | Result |
|---|---|
| The rolling upgrade from 2f407166 with a standby, at 11 requests per second | All 638 mixes complete, with exact credits, and the standby has them after a takeover. |
| 7 bursts of 300 requests, with a killed leader, paused nodes, takeovers and killed partners | All 2,100 complete, with exact credits. A partner that grants per mix uploads once per start. |
| Two partners change their lists of up to 900 names, approval, offline use and pairs, pause and restart, each about once a second | All 2,120 mixes of three runs complete, also with a partner of 2f407166. A requester of that release loses partners, which is a known issue. |
| A partner withdraws twice a second, and the requester has 240 kbit/s | 5 mixes reach 60 replacements, and complete 7 s after the last. |
| 2,940 approvals and 60 vetoes, 100 at a time, at 1 Mbit/s | 14 s in all, at most 1.0 s each, and the history names each. |
| 1,000 concurrent requests at 1 Mbit/s | All complete in 64 s. A restriction takes 11 s, probably because it waits for one of the connection's 128 streams. |
| 100 requests after the partners' deposits have changed | [Each downloaded them](bugs/concurrent-mixes-download-a-changed-deposit.md) |
| 270 partner styles, of which 256 are kept | All 162 mixes complete. [A restriction waited for the downloads](bugs/restriction-waits-for-all-downloads.md). |
| 130 concurrent drawings of mixed and truncated files | Each answer equals that of a sequential run, in 492 MiB. |
| 60,000 pairs | The first deposit takes 21 s, the next after a deletion 5 s, and a restart 2 s, in 626 MiB. |

## The budget after a node's loss (K6)

It stays open, although [slow bodies are now forwarded](bugs/interrupted-upload-restarts.md#the-loss-of-a-node). The bytes that a lost node has received can be saved only by sending them to its peers as they arrive. Through the log, that doubles the replication of large deltas, which is what limits
the cluster. It would also not suffice: a link of 1 Mbit/s and 200 ms has 25 KB in flight at the crash, so any delta above 375 KB still exceeds the budget. Abandoning the round instead sends the same bytes
in the next one. A deposit of real photos has about 27 KB, so it can be repeated many times within the budget.
