# The limits on real processes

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

No limit counted the calls of all studios together ([now one does](bugs/unread-streams-have-no-common-limit.md)). Extrapolated, over 100 faulty studios with 500 open streams each would take a node past 2 GiB. The rates of downloads, sessions and uploads were not tried in these runs.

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

## A third tester's runs: the manual's other limits

A model ran the unchanged c7530d31 on a host with a load of 60 to 180 on 32 cores. Each row is one run, at 16 pixels and with one node unless stated. A process would have been killed
above 2 GiB, or 4 GiB in the mixes of external models, and none was. Unless stated, a refusal names its limit and took under 0.3 s.

### Commands, the local API and the page

| Limit | At it | Above it | Restriction or removal at the limit |
|---|---|---|---|
| 5 partners; 32 own styles | The mix completes. That of 32 draws, exports and refreshes. | Refused | |
| A mix's name of 128 bytes, ID of 64, weight of 1e12, budget of 400,000 | Accepted | Refused | |
| 2 running and 3 queued mixes, by the settings | Accepted, and so is a repeated request | The 6th is refused | A cancellation and a veto succeed. Lower settings lose no mix. |
| A description of 1,024 bytes; 56 KiB in all | Accepted, with 56 styles | Refused, also the 57th | Shortening one succeeds |
| A list of 1,000 studios | Accepted | Refused | From `all` to 1,001 makes the style private and says so, also without an agent |
| A consent of 128 KiB, filled to the byte | Accepted | Refused | Approval, both terms, the ban on offline use, a policy, a pause, `none` and a list each take under 0.4 s |
| `--max-share` of 1% to 100% | Accepted, and the mix has 1% | 0.5% and 100.1% are refused | |
| 1,000 accounts, with names of 128 bytes | Accepted | Refused | A reset and a removal succeed |
| 1,000 workers | Accepted | Refused | `deny-sketches` and `revoke` succeed |
| 1,000 events | The latest 1,000 of 1,107 are listed | The response names the last pruned one | |
| A hook's minute | One of 57 s completes once | One of 63 s is ended and retried | |
| 1,024 slots; an uplink of at least 33 kbit/s | Accepted | Refused. An uplink of 2^32 - 1 is shown as -1 in the refusal. | |
| A passphrase of at least 8 characters; a schedule of at least 1 backup and 1 minute | Accepted | 7, 0 and 1 s are refused | |
| A studio's ID of 63 bytes; 1, 3 or 5 nodes | Accepted, with 1 and 3 nodes | 64 bytes, and 2, 7 and 8 nodes are refused | |
| Settings of up to 36,500 days; an offline timeout of at least 4 s | Accepted | Refused. A weight retention above that of the receipts is accepted, and the sweep uses the smaller. | |
| Offline after 5 s; an absence timeout, set to 20 s | | 5.1 s; the mix fails after 19.9 s | |
| 64 distinct sketches | Usable | 63 are not | |
| A pair's file of 512 MiB and 80 million pixels | Used | Named and skipped | |
| A photo of 128 MiB and a mask of 40 MiB | Drawn together in 2.7 s and 836 MiB | `draw` names it, and draws the other photos. The JSON API still draws one more byte. | |
| A photo of 80 million pixels, as JPEG, PNG, TIFF and WebP; 65,535 per side | Drawn in 0.5 to 5.5 s | Named and skipped. WebP was not tried. | |
| The decoders' 640 MB | | **A progressive JPEG file of 80 million pixels without subsampling takes 1,466 MiB,** and so do four. It is [a known issue](bugs/progressive-jpeg.md). | |
| `--size` 4,096, `--detail` 100, a page of 50 to 2,000 mm, a crop of at least 16 pixels, marks of 1,024 pixels | Drawn | Refused | |
| 1,024 photos in a request | Drawn in 0.6 s, and 64 at 4,096 pixels in 8.5 s | 1,025 are refused | |
| 200 photos on the page, in Chromium | All are stored | Of 201, none is added | |
| A stored file of 128 MiB, with a name of 1,024 bytes; 2 GiB; 1,000 files | Stored, and 16 of 128 MiB are drawn in 2.4 s | Refused, the large file in 0.5 s | The removal succeeds |
| 1,000 blends | Stored | Refused | A replacement and a removal succeed |
| 16 MiB of corrections | 321 with very detailed marks | The next is refused in 1 s, and so are marks above 64 KiB | A removal and `forget-corrections` succeed |

### External models, with three nodes and the Python client

| Limit | At it | Above it |
|---|---|---|
| 16 phases with a momentum of 0.95; 1,024 tensors | The mix completes, draws and exports | The registration is refused |
| A head of 1.58 million weights | The same, in 2.2 s | One of 1.6 million is registered, and each mix of it is refused |
| 25 million weights in a phase | The same, in 55 s | 26 million are refused in 0.6 s |
| 2^25 weights | The same, in 53 s. The agents peak at 2.5 GiB, and the leader at 1.3 GiB. | Refused in 0.9 s |
| Initial weights of 64 MiB | The limit applies to the encoding: a file of 64 MiB and a byte is accepted | 2^25 weights with a deviation of 1 encode to 84 MB, and are refused in 1.9 s |
| Images of 512 pixels | The mix completes | A trainer with 1,024 exits with the permitted sizes |
| A result of 384 MiB | 383 MiB complete in 12 s and draw in 10 s, in 1.8 GiB | At 385 MiB the trainer prints the limit of the base64 message, and the mix stays running until it is cancelled after 25 s |

### The protocol, with the Go client

A restriction during each load took at most 13 ms.

| Limit of one studio | Below it | Above it |
|---|---|---|
| 100 calls of `PresentPin` per second, for 5 s | All at 90 | At 150, 500 of 750 |
| 500 new sessions per second, for 12 s | All at 450 | At 800, 8,030 of 9,600 |
| 64 MB of downloads per second, with `GetModel` of 1.1 MB | All at 15 MB/s | **At 55 MB/s, only 236 of 588.** A model also counts as one read per 32 KiB, which the manual now says. |
| A pause of 8 s in a body | 7 s is served | 9 s gets `deadline_exceeded` after 8.0 s |
| An interrupted body's 2 minutes | It resumes after 110 s, [also after a withdrawal](bugs/withdrawn-partial-body.md) | It restarts after 130 s |
| A response's timeout | | [Later calls ended it early](bugs/write-timeout-ends-slow-responses.md) |

### Not tried

| Limit | Why |
|---|---|
| 512 standing deposits of a real agent | See the next section. The first table has the coordinator's side. |
| 100,000 blends or files in an account's lifetime | Each change copies the account's table. The run was stopped after 25,000, when saving and removing one took 54 ms. |
| 64 MB/s of versions or deposits, 500 ineffective uploads, 5,000 heartbeats, the pools that all studios share | No client was written for them. |
| 2,048 lost deliveries, 65,000 remembered sketches, the sample of 256 or 2,048 pairs, a node's 12 backups | Not run. |
| A backup's 512 MiB and a lagging node's 4 GiB of free space | They need a small file system. |
| Periods of 15 minutes to 25 years: retentions, certificates, tokens and holds | They exceed a run, or need a changed clock. |

### Costs that stay

| Case | Measured | Why it stays |
|---|---|---|
| 514 styles with 35,000 pairs, shared one by one during their first import | The 101st `studio share` took 3.6 s, and the 123rd failed as unconfirmed after 14 s. A withdrawal then succeeded in 6 s, and `studio status` took 4.5 s. With 61 trained styles, the restrictions above took under 0.4 s. | 72% of the CPU time was `estimateBatchDuration`, which is cubic in the styles. A build that read each consent once cut the status to 0.15 s, but its 149th command failed too, with the time spread over `buildDigests`, `measureBlockers` and the scan. It was not kept. [Two indexes later fixed it](bugs/share-fails-with-500-styles.md). |
| Mixes that alternate among three styles of 256 pixels, of which the agent keeps two in memory | 0.11 s of CPU time per mix, against 0.05 s with two, in three alternating runs of 12 | Each further style would cost up to 40 MB, to save 0.06 s. |
| A studio with small images joins while a mix waits for a one-time training of 256 pixels | The deposits of 16 pixels followed that training, about 70 s later, and took 5 s. The status was not `ready` until then. | The [precedence](bugs/awaited-import-has-no-precedence.md) is intended, and by the code a mix that needs such a deposit gets it too. The manual now says that they wait. |
| `mix rename` with the ID of a refreshed mix | The older mix keeps the name, which then selects it | An ID selects one mix, as a test requires. The manual now says so. |

## The budget after a node's loss (K6)

It stays open, although [slow bodies are now forwarded](bugs/interrupted-upload-restarts.md#the-loss-of-a-node). The bytes that a lost node has received can be saved only by sending them to its peers as they arrive. Through the log, that doubles the replication of large deltas, which is what limits
the cluster. It would also not suffice: a link of 1 Mbit/s and 200 ms has 25 KB in flight at the crash, so any delta above 375 KB still exceeds the budget. Abandoning the round instead sends the same bytes
in the next one. A deposit of real photos has about 27 KB, so it can be repeated many times within the budget.
