# Where the time goes

## The question for separate machines

On one host, 32 vCPUs are 9 s of the peak's 10 s of work, so they hide every other limit. With a machine per studio, where does the time of the peak go, with
and without the 600 workstations as workers? What gives way first under ten times the load, with downlinks of 1 Mbit/s, or without deposits?

## Method

`scenarios/peak.json` at full size, with real photos at 256 pixels: 40 studios and 3 nodes, each on its own virtual machine, with 2 vCPUs for a node and 4 or 8 for a studio. Each
agent had the scenario's slots and slowdown, and reached the nodes through the simulation's link shaper, so without packet loss. **The 600 workstations were processes, 15 on each
studio's machine, not machines of their own.** Each had one slot and a laptop's slowdown of 2.5. Every run had a new consortium, whose deposits existed at the start.

A request is one `sketchmix mix create --wait`, timed from the command's scheduled start to the durable generator. The steps and states come from the agents' logs, by
`scripts/analyze-peak.py`. They start at the agent's `CreateMix`, so they omit the command's start and its read of the catalogue. CPU time and bytes come from the kernel and the shaper.

## Before any change

Commit a1cc7eb0, one run each, with 8 Zen 5 vCPUs per studio. All mixes completed, none was marked poor, and each of the 297 generators that were tried drew a photo.

| | Agents alone | With 600 workstations |
|---|---|---|
| A request: typical; p99; slowest, s | 1.26; **10.04**; 11.87 | 1.06; **2.03**; 2.15 |
| A studio's last request is acknowledged: half; 90%; last, s after the first request | 8.9; 10.1; 10.3 | 8.9; 10.1; 10.4 |
| It has its last version | 9.0; 10.3; 10.6 | 9.1; 10.3; 10.7 |
| It has its last deposit | 9.2; 10.7; 10.9 | 9.3; 10.7; 11.0 |
| Its last generator is trained | 10.2; 14.1; 18.6 | 9.5; 10.9; 11.4 |
| That is durable | 10.2; 14.1; 18.6 | 9.5; 11.0; 11.4 |
| The long tail, s | 4.5 | 0.4 |
| Studios' time up to the 90%: computing; disk; receiving deposits | 34%; 0.3%; 4% | 29%; 0.5%; 6% |
| Waiting for the coordinator's answer or version; for a designer's request | 7%; 55% | 10%; 54% |
| Sending: the uplink's busy time, mean, s | 0.09 | 0.08 |
| A typical request: queued; computing; disk; receiving; coordinator, s | 0.04; 0.39; 0.01; 0.21; 0.37 | 0; 0.52; 0.01; 0.12; 0.27 |
| The slowest 1% | 8.79; 1.76; 0.02; 0.19; 0.17 | 0; 1.33; 0.01; 0.29; 0.35 |

**Why the last were last.** Without workers, the three slowest requests are all of studio-15, a laptop with one slot. It has more work than any other laptop, 25 new styles, and
computed for 18.1 of its 18.6 s. Its machine was also slower: a new style took 0.27 CPU-seconds, against 0.21 for the median on laptops. With workers there is no queue. The slowest requests
wait for one style's training on a slow workstation, after four round trips: the catalogue, the request, the version and the deposits.

So the laptops need less work per style, and everyone needs fewer round trips.

## The limit

The limit is the p99 that no schedule can beat if every task runs at the processor's peak. A new style executes 8.45 GFLOP and a kept one 1.35
([requester-roofline.md](requester-roofline.md)). A loop of AVX-512 multiply-adds gave a median of 107 GFLOP/s in float32 on the Zen 4 machines, from 68 to 117, so they need 79 and 13 ms
before the slowdown. Each version and each distinct deposit has 27 KB to download, after one round trip. `bound.ComputeDepositBound` turns these costs into a p99 for the scenario's
request times, slots and links. It lets a task use all of a studio's slots at once, which no task can, so the limit with workers is loose. With every product in bfloat16, 1.17 s would be 0.62 s.

## After the changes

A new style takes half the operations and a kept one 40%, and a mix's version arrives with its first event. These machines had Zen 4 vCPUs. Without workers they had 4 each, and commit 30226a85
alternated with a1cc7eb0 and the release. With workers they had 8, and the code was that of 54c67a03. The rows below the limit are of the run with the highest p99. Every mix completed, none was marked poor, and each generator
that was tried drew a photo. No history was recorded and no sketch was scored. On a sheet of 24 blends, old and new look the same (model-labelled).

| | Agents alone | With 600 workstations |
|---|---|---|
| **p99 of three runs, s** | **4.17, 4.14, 3.26** | **1.62, 1.69, 1.62** |
| a1cc7eb0; the release | 9.62, 9.91, 8.95; 405, 362, 356 | Not run on these machines |
| **The limit, s; p99 over it** | **1.17**; 2.8 to 3.6 | **0.42**; 3.9 to 4.0 |
| A request: typical; slowest, s | 0.99; 4.70 | 0.86; 1.85 |
| A studio's last request is acknowledged: half; 90%; last, s after the first request | 9.0; 10.1; 10.4 | 9.0; 10.1; 10.4 |
| It has its last version | 9.0; 10.1; 10.4 | 9.0; 10.1; 10.4 |
| It has its last deposit | 9.2; 10.5; 10.7 | 9.1; 10.4; 10.8 |
| Its last generator is trained | 9.6; 11.1; 12.5 | 9.5; 10.7; 11.1 |
| That is durable | 9.6; 11.1; 12.6 | 9.5; 10.7; 11.1 |
| The long tail, s | 1.4 | 0.4 |
| Studios' time up to the 90%: computing; disk; receiving deposits | 32%; 0.5%; 6% | 25%; 0.8%; 7% |
| Waiting for the coordinator's answer or version; for a designer's request | 6%; 56% | 7%; 61% |
| Sending: the uplink's busy time, mean, s | 0.08 | 0.08 |
| A typical request: queued; computing; disk; receiving; coordinator, s | 0.01; 0.40; 0.02; 0.18; 0.20 | 0; 0.45; 0.01; 0.14; 0.12 |
| The slowest 1% | 2.80; 1.25; 0.03; 0.12; 0.08 | 0.01; 1.07; 0.09; 0.27; 0.17 |
| The busiest node: CPU-seconds; disk busy, s | 6.0; 1.8 | 4.4; 1.6 |

A studio counts as computing while any of its slots works. The nodes' figures include the driver's polling.

**Why the last were last.** Without workers they are still laptops, but which one changes from run to run, with its machine: a new style took 195 ms on the slowest requester, and 151 on all laptops.
With workers, 9 of the 12 slowest requesters of the three runs have a round trip of 200 ms.

**Each change by itself.** Sending the version with the first event took the p99 of having a version from 0.54 to 0.30 s, and of having the deposits from 0.90 to 0.67 s. The rest of the gain is the
shorter training, whose parts requester-roofline.md separates.

## Beyond the peak

One run each, and every mix completed. The first figure is of a1cc7eb0 on Zen 5, which is the faster processor, and the second of the code and machines above.

| Load | p99 before, s | After | Limit | What gives way |
|---|---|---|---|---|
| Another seed, 4177 | | 7.6 | 1.0 | One laptop has 23 new styles, and a machine on which each took 282 ms. |
| 120 studios and 900 mixes in 10 s, three agents per machine | | 8.6 | 1.4 | Laptops with 27 to 35 new styles |
| 3,000 mixes in 10 s | 43.5 | 18.9 | 3.5 | A laptop trains all 39 styles, and verifies about 200 kept ones. |
| The same with 600 workstations | 3.5 | 2.8 | 0.5 | No single cause. The studios compute 64% of the time. |
| 600 workstations, and downlinks of 1 Mbit/s | 3.6 | 3.1 | 2.2 | The downlink. Answers wait behind deposits. |
| 3,000 mixes with both | | 21.8 | 15.9 | The downlink. 2.8 of the busiest one's 3.9 MB are versions and statuses. |
| One laptop requests 200 more mixes of 6 studios | 139 | 83 | 29 | It verifies 996 kept styles. No other studio's mix took over 4.3 s. |
| No deposit exists at the start | | 51.9 | Not counted | Every studio trains its deposit for about 20 CPU-seconds, and the mixes wait for the laptops'. |

The laptop with 200 mixes also showed that one designer could delay all colleagues, which [scheduling.md](scheduling.md) has since corrected. On one machine at 16 pixels,
3,000 mixes completed through a leader crash, a restart of all nodes and faults of 12 studios, and so did 3,000 requests of one studio in 10 s. Both histories verified.

## What stands in the way

The aim was twice the limit, and only the two loads that the downlink bounds are within it.

| Obstacle | Measurement | Possible remedy |
|---|---|---|
| Tasks in an agent reach half of the peak rate. | A new style took 151 to 168 ms on laptops against 79, and 115 to 124 at the 10th percentile. Alone on a core it takes 110 to 116. At the measured means, the bound is 3.0, 3.6 and 3.2 s, and p99 is 1.0 to 1.4 times that. | Fewer operations. I did not separate the shared vCPUs from cold caches and allocation. |
| A style's training uses one slot. | With workers nothing queues, and the slowest requests compute for 0.8 to 1.1 s. | Dividing steps of 1 ms among machines is not practical. Several cores of one machine could share them. |
| A command needs three round trips: the catalogue, the request and the deposits. | At 200 ms that is 0.6 s, against the limit's 0.2. | The request could carry the checks of the catalogue, and record the deliveries. |
| Each mix downloads its version, although the requester could compute it from the deposits. | 27 KB per mix, which matters only with ten times the load on a slow downlink | Recompute it and compare the hash. That bypasses the client's ordered delivery, so it needs its own design. |

## Wrong guesses

- I expected a worker's first task to wait for the studio's base. It does not: a worker's tasks took 2.5 times their CPU time, which is their slowdown.
- Two batches of runs were lost to my driver. One let a studio join the previous run's cluster, and one copied finished deposits into the run that should have none.
