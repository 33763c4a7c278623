# Bytes and links at peak

## Problem

On separate machines with 1 Mbit/s both ways, `peak.json` had a p99 of 18 to 19 s at 16 pixels and 40 to 43 s at 32, against targets
of 10 s and 30 s. The busiest studio, in 108 cohorts, downloaded every update, also of the rounds that it skipped.

## Roofline

Such a link carries about 113 KB/s while the other direction is busy too. Requests arrive for 10 s, so a p99 of 10 s allows 2.2 MB each
way if the link never idles. The busiest studio must train the 180 rounds of its 18 pairs and send 101 heads, about 1 MB. With one merged
update for each other mix, it must also receive about 1 MB of payloads.

| Its kilobytes at 16 pixels, one run each | Before | After |
|---|---|---|
| Received: updates | 1,713 | 578 |
| Merged updates | | 503 |
| Heads | 105 | 98 |
| Receipts, statuses, replies, HTTP/2 and TLS | 490 | 363 |
| Sent: deltas and heads | 1,674 | 524 and 710 |
| Headers, skips, download requests, HTTP/2 and TLS | 93 | 62 |

The first column is from the simulator, and the second from separate machines. TCP/IP headers and acknowledgements add about 10% there.

## One merged update

| Option | Verdict |
|---|---|
| The exact sum of the updates | Reasoned: each update has its own steps and momentum rounds each weight, so the sum is as large as its parts. |
| Steps on one lattice | Reasoned: gives up the fitted step, and moves momentum to the coordinator. |
| An approximate catch-up, built on demand | Reasoned: a head would be trained on other weights than the requester's, and no hash would cover them. |
| **Round the last version itself**, and chain the digest of its change since version 0 | Chosen: 6.9 KB instead of 15.9 KB at 16 pixels, and 13 KB instead of 340 KB for 100 rounds. |

It costs each node one replay of the updates, only in mixes where a member is behind. The skipped receipts are still sent, about 1.6 KB,
so that the chain stays unbroken. Passing blends were 288 before and 292 after, in one run each.

## Who skips

The load is `peak-symmetric.json` with 100 synthetic rounds of 3.4 KB. Each row adds to the one above. They are single runs on a host with
a load average of 50 to 300, so differences under 15% mean little. The last row had the quietest host.

| Change | p99, s | Busiest downlink, MB |
|---|---|---|
| Before | 173 | |
| Merged updates, no versions and few statuses while skipping, and skips that last while there is a backlog | 136 | 13.7 |
| Standing requests; each round recalls by reported backlog, which includes later rounds | 184 | 22.0 |
| The coordinator counts the later rounds itself; a margin of 3% per missed round | 134 | 16.1 |
| A margin of 15% | 131 | 14.8 |
| A skipped mix counts as 3 rounds, and other work on the agents' scheduling | 87, 92 | 11.6 |

Wrong guess: the cost of catching up would be enough hysteresis. Reports are a second late, so all mixes recalled the same studio and
released it again. Quorums changed 6,575 times, and a member that alternates downloads everything. The policy model, whose reports are
immediate and exact, showed 88 s for that rule and 80 s for the next.

On the model, these gained nothing: downloading rounds before merged updates (12% worse with 386 KB), and 2 downloads at a time instead
of 4 (3% worse with 386 KB, 8% better with 100 rounds).

## Pacing

With a third fewer bytes, separate machines still needed 14 to 16 s, and 17 to 18 s if the connections predated the shaping. A studio that
used a third of its link waited 0.7 to 1.3 s for each acknowledgement. `ss` showed why: 36% of the busiest uplink's bytes and 29% of another
studio's downlink were retransmissions. BBR does not leave its startup phase while the sender is often idle, so it sent each burst at 4 Mbit/s
or more into a buffer of 50 ms. The simulator's shaper drops nothing, so it could not show this.

| Sender, 16 pixels | p99, s | Segments that the busiest studio retransmitted |
|---|---|---|
| BBR | 14.7, 15.8, 14.3, 16.3 | 438 to 801 |
| An upload window of one round trip plus 12 KB, instead of 64 KB | 18.5 | 368 |
| CUBIC | 10.4 | 46 |
| Paced at 100 KB/s | 10.5 | 0 |
| Paced at 112 KB/s | 8.9 | 0 |
| Paced after loss, at 100 KB/s or more | 9.9 | 15 |
| **Paced after loss, at 113 KB/s or more**, on a later commit | 8.9, 8.7, 8.7 | 16 to 21 |

A fixed rate would waste a faster link. CUBIC needs a privilege where it is not the default, and slows down under random loss.
The first four runs were meant as four variants. None took effect, because the options were set on a wrapper of the socket.
A review found that a short outage set a limit that never ended. An interval must now deliver a burst, and the limit expires.

## Results on separate machines

There were 3 nodes and 40 studios on virtual machines with 1 to 4 vCPUs, with round trips of 80 or 200 ms and 1 Mbit/s both ways. Links are
tunnels, and processors differ by up to a factor of 2. Each run had new data, and all its mixes completed.

| Pixels | Loss | Commit | Consortia on the machines | p99, s | Median blend error | Passing of 300 |
|---|---|---|---|---|---|---|
| 16 | | 1653594 | 3 | 8.9, 8.7, 8.7 | 0.25 to 0.27 | 281, 287, 279 |
| 16 | 2% | 1653594 | 1 | 10.8 | 0.26 | 286 |
| 16 | | 844e338 | 8 | 12.6, 12.4, 11.2 | 0.26 to 0.28 | 287, 285, 283 |
| 16 | 2% | 844e338 | 8 | 12.8, 14.8 | 0.26 to 0.27 | 280, 284 |
| 32 | | 844e338 | 8 | 25.1 | 0.21 | 288 |
| 32 | 2% | 844e338 | 8 | 27.2 | 0.20 | 290 |

One consortium ran at a time. With 7 idle ones beside it, the nodes' processors were 65 to 87% busy, which probably explains those rows.

## Other loads, in the simulator

All links have 1 Mbit/s unless stated. Each figure is one run.

| Load | Result |
|---|---|
| 300 mixes, 100 rounds of 3.4 KB | p99 87 and 92 s. The bound was 276 s, and with merged updates it is 54 s. |
| 300 mixes, 12 rounds of 386 KB, commit 5fa67cb | p99 1,565 s against a bound of 1,111 s. Before, the busiest downlink needed 3,670 s, and 218 mixes had ended when that run was stopped at 1,888 s. |
| A 16-pixel mix behind 5,000 of another requester | 1.8 s idle; 1.8 to 4.7 s in 6 requests. With the host at a load of 300: 2.9 s; 2.8 to 24 s. |
| 4 rounds behind ten mixes of 200 rounds, 384 KB | 37 s idle; 71 and 65 s |
| The same 4 rounds, with every connection cut every 2 s | 54 s, twice |
| `small.json`, 386 KB, downlinks of 500 kbit/s | p99 533 s against 425 s. No round was refused, and no sample, taken every 5 s, had a waiting mix. |
| Fair shares, on the policy model | p99 is equal at 16 pixels, and 7% higher at 32 |

The two long loads are at 1.4 to 1.7 times their new bounds. The bound counts payloads only, which are 87% of the bytes at 3.4 KB, and
assumes a perfect assignment. With 100 rounds, the busiest downlink is full throughout: it trains a third more rounds than it must.

## Not built: context coding

| Mean bytes at 16 pixels | Payload | Entropy per tensor | Given row and column magnitudes | Also given 3 neighbors' signs |
|---|---|---|---|---|
| Delta | 1,446 | 1,408 | 1,387 | 1,381 |
| Update | 1,571 | 1,597 | 1,524 | 1,512 |
| Merged update | 6,975 | 6,841 | 6,640 | 5,976 |

These are limits for free tables that are fitted to the same data. About 5% does not pay for a serial decoder at the coordinator.
Heads were not measured. A step of 100 thousandths instead of 30 saves 1.4 KB of a head's 7 KB, but adds 0.003 to 0.005 to the blend error.
