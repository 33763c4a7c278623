# Measurements that the manual no longer lists

These runs were in `docs/performance.md` before it was limited to the current figures. "The release" is 88e3997, and every host had 32 vCPUs unless stated.

## Peak load

```sh
sketchmix simulate scenarios/peak.json --output results [--model sketch32-v3]
scripts/make-peak-photos.sh ./sketchmix PHOTO_DIRECTORY data    # clothing-dataset-small, or the output of `freehand photos`
sketchmix simulate scenarios/peak.json --data data --output results [--training-cache cache | --cold]
```

Deposits alternated with the live rounds of release 88e3997 on an idle virtual machine, with 32 vCPUs of an AMD EPYC.

| Load | Pixels | p99, s | Its bound, s | The release's p99, s | Passing blends, and the release's | Largest upload of a studio, and the release's |
|---|---|---|---|---|---|---|
| `peak.json` | 16 | 1.1, 1.2, 1.2 | 0.7 to 0.8 | 6.8, 6.1, 6.1 | 292 to 295; 287 to 292 | 45 KB; 1.5 MB |
| | 32 | 4.0, 4.3, 3.7 | 2.7 to 3.6 | 31.9, 32.9, 35.3 | 291 to 292; 285 to 291 | 56 KB; 3.0 MB |
| `scenario generate --seed 4711` | 16 | 1.3, 1.3, 1.3 | 0.7 to 0.8 | 6.7, 6.6, 6.6 | 295 to 297; 284 to 289 | 43 KB; 1.4 MB |
| | 32 | 4.3, 4.5, 4.4 | 3.8 to 4.0 | 31.0, 30.5, 36.3 | 294 to 296; 291 to 294 | 54 KB; 2.5 MB |

These are of commit 47d6f90b, on a processor with only AVX2. The uploads include the setup. At 16 pixels round trips take most of the time,
and at larger sizes the laptops' queues.

### At 256 pixels

**Real photos**, in 10 styles of about 210 pairs, ran on 43 virtual machines with 2 vCPUs of a Zen 4 each: three nodes and 40 studios. Links had
1 Mbit/s each way, 2% loss each way and the scenario's round trips. Each run had a new consortium, and sent the requests of `peak.json` with
`mix create --wait`. No history was recorded. [The journal](peak-with-deposits.md) has the details.

| Version, alternating | p50, s | p99, s | Mixes marked poor |
|---|---|---|---|
| 7df886c3 | 4.5, 3.1, 3.0 | 15.4, 12.3, 14.7 | 56 to 58 |
| Release 88e3997 | 137, 126, 134 | 418, 377, 415 | 0 |
| 7df886c3, with a power loss of all nodes and then of nine studios | 4.7 | 18.4 | 57 |

On one idle Emerald Rapids Xeon with 32 vCPUs, commit 3aa33a7e took 16.1, 15.6 and 13.9 s with those photos, against bounds of 13.0, 12.5 and 12.1 s.
Commit 4584eaa5 took 12.6 s against 8.5 s there, in one run under other load, and marked no mix poor: it has the fix for the one style behind those marks.

The faults ran with **procedural photos** (`freehand photos --count 780`) on 32 vCPUs of a Zen 3, once each, at commit 3cd4f05c. That host's
cores add about 6 s. That commit marked half of those mixes poor.

```sh
scripts/time-peak-faults.sh ./sketchmix scenarios/peak.json results --data data --training-cache cache
sketchmix simulate scenarios/kept-styles.json --data data --output results
```

| p99, s | `peak.json` | `scenario generate --seed 4712` |
|---|---|---|
| All mixes, and their bound | 21.3; 15.4 | 21.0; 14.8 |
| Those that the busiest studio did not request | 22.0 | 21.2 |
| The same, if it is killed for good | 18.9 | 18.7 |
| If it is throttled to 256 kbit/s | 21.8 | 18.8 |
| If it is killed every 2 s | 23.3 | 18.3 |
| If the leader is killed | 21.2 | 16.7 |

The busiest studio sends about 60 KB, the setup included, and the release's sent 6.4 MB. A mix of two styles that the requester already has takes
0.40 to 0.46 s. With `--cold`, p99 was 92 s at commit 9cbc1250.

## Sleeping studios

```sh
sketchmix simulate scenarios/sleep.json --data data --training-cache cache --output results
sketchmix scenario generate --studios 500 --mixes 3750 --window-seconds 300 --day-seconds 150 > sleep-500.json
```

| Load, one run each | Host, 32 vCPUs | Commit | p50 and p99 of the requester's awake time, s | A node's peak memory |
|---|---|---|---|---|
| `sleep.json`, real photos; 308 of 900 marked poor | Xeon, contended | f8ffe791 | 1.3, 6.0 | 0.40 GB |
| 500 studios and 3,750 mixes of that shape, 16 pixels, with a leader crash and a wiped node | Zen 3 | 3cd4f05c | 0.5, 1.6 | 0.99 GB |

The second takes 10 minutes and about 75 GB of memory.

## The state of deposits

```sh
go test ./internal/lab/sim -run '^$' -bench DepositState -deposit-studios 500 -timeout 20m
```

In one run on the Zen 3, 500 real agents each shared 15 styles of 16 pixels with all, behind uplinks of 1 Mbit/s.

| Measure | Result |
|---|---|
| A node's disk and peak memory | 217 MB and 1.1 GB |
| A backup | 125 MB in 4.2 s |
| A studio joins | Each partner sends 0.3 KB and receives 1.8 KB, as with 20 studios. |
| A recovery | All deposits are back after 19 s, and each studio has sent 227 KB. |

A studio that shares with all sends 100 bytes per other studio once, and again after a recovery or with its first deposit after a revocation.
The nodes keep each of those keys, which would be 18 GB for 10,000 such studios. Sharing by lists has no such cost.

## Onboarding a large archive

An agent with 2 slots joins with 15 shared styles and 20,000 pairs from real photos, 2,000 of them 12-megapixel JPEG files with A4 scans. The Xeon had
load averages of 30 to 200. The times run from `studio join`.

| | Release 88e3997 | Before the shared tape pool | With three 2-slot workers |
|---|---|---|---|
| First mix, s | 1,084, 1,126 | 113 to 148 | 142 to 161 |
| All styles, s | 1,289, 1,361 | 540 to 626 | 293 to 380 |
| The agent's peak memory, MB | 3,316, 3,334 | 940, 957 | 979 to 998 |
| Home, MB | 5,640 | 530 | 527 |
| `dataset check` of a 12-megapixel pair, CPU-seconds | 0.94 to 1.03 | 0.17 to 0.21 | |

These single runs on the idle EPYC had procedural photos. The first mix waits for one training, which workers do not divide.

| Workers × slots | First mix, s | All styles, s | The workers' share of the CPU time | Peak memory of the agent; of a worker, MB |
|---|---|---|---|---|
| None; 3 × 1 | 164; 159 | Unfinished after about 350 | | |
| 3 × 2 | 151 | 311 | 58% | 1,133; 536 |
| 3 × 4 | 148 | 312 | 75% | 1,101; 608 |
| 12 × 1 | 159 | 254 | 70% | 957; 508 |

## Training steps

```sh
go test ./internal/model/gan -run '^$' -bench Step -cpu 1
(cd clients/python/examples && PYTHONPATH=.. python benchmark_step.py)
```

The table has the medians of three alternating runs on one vCPU of the Zen 5, whose speed varied by up to 3 times between them.
PyTorch is eager and uses float32. A share is that of the float32 multiply-add peak. It counts direct convolutions, and in parentheses
the products that are executed after Winograd's transform.

| Pixels | Discriminator step | Share | The same step in PyTorch | Generator step | Share |
|---|---|---|---|---|---|
| 16 | 63 µs | 36% (35%) | 5.3 ms | 204 µs | 51% (34%) |
| 32 | 379 µs | 101% (55%) | 8.8 ms | 337 µs | 61% (39%) |
| 128 | 2.1 ms | 64% (32%) | 11.0 ms | 2.5 ms | 46% (27%) |
| 256 | 2.6 ms | 77% (38%) | 12.7 ms | 3.0 ms | 55% (31%) |

`scripts/time-features.sh` times the commands and the page's requests.

## Coordinator throughput

`sketchmix bench` drives a running cluster with synthetic studios that use the real client, mutual TLS and the codec.

```sh
sketchmix admin settings --weight-retention 2s --home trial/admin
sketchmix bench --studios 1000 --mixes 7500 --delta-bytes 16000 --home trial/admin
```

Use a cluster without real studios; it refuses another without `--allow-real-studios`. A run removes its studios, but their
records, the model `bench-BYTES-ROUNDS` and the ended mixes remain for the retention times. Several machines can each run a share.

| Aspect | Behavior |
|---|---|
| Mixes | Cohorts of 2 to 6, with 16 averaged rounds (`--rounds`) and sealed heads. A new mix replaces each that completes. Of 1,000 studios, the busiest is a partner 16 times as often as the average. |
| Uploads | Each delta is new. The next one is drawn at random from all that are due. Every member receives every version. |
| `--rate N` | Poisson arrivals. Latency counts from the scheduled time. Without it, `--inflight` uploads are always in progress. |
| Checks | Every version's hash chain; the same hash for all members; exactly the acknowledged digests in the receipts; the mean recomputed for 1 mix in 100. A failure exits with 1. |

Three nodes and the load generator shared 32 vCPUs of an AMD EPYC and one disk, with `--studios 1000 --duration 8s`, alternating with the release.

| Delta | Further flags | Uploads per second | The release's | Limit |
|---|---|---|---|---|
| 1 KB | `--mixes 7500 --inflight 2000` | 39,700, 49,500, 51,100 | 49,600, 53,900 | Applying the commands in order |
| 16 KB | `--mixes 7500 --delta-bytes 16000` | 16,400, 15,300, 17,300 | 16,400, 16,600, 17,500 | Writing three logs to one disk |
| 390 KB | `--mixes 600 --delta-bytes 390000 --inflight 100` | 660, 430, 410 | 610, 400, 420 | The same |

The uplinks of 1,000 studios at 1 Mbit/s carry 125 MB/s, so such a cluster keeps up with them from about 16 KB per delta. Every node
averages every round, so more nodes add no capacity.

## Size and age of the consortium

`scripts/measure-coordinator.py storm|idle|flood|age ./sketchmix` gives each of three nodes two vCPUs. These are single runs on that machine.

| Measurement | Result |
|---|---|
| `storm`: all nodes of 10,000 studios restart | All are connected after 31 s, with one election. Uploads have a median of 24 ms from 15 s on. |
| `storm --killed-nodes 1 --downtime 10 --duration 70` | All are connected after 10 s. 45 s after its return, the node has 3,002 sessions. |
| `idle`: 10,000 studios | Per node 0.77 cores, 1.3 GiB and 350 KB/s of disk writes, as with the release |
| `flood`: one of 1,000 studios repeats a read, a command, an upload, an offer or a session | The others' median rises by at most 1.2 times, and their p99 from under 25 ms to under 70 |
| One node on 20 vCPUs without clients after 200,000 mixes, the load of `age` | 0.08 cores |

| Operation | Consortium | Download or time | Grows with |
|---|---|---|---|
| A requester's mix | 2 or 2,002 studios | 7 KB | Its cohort |
| `cluster status` | 1,000 studios, 200,000 mixes | 1.1 s at 1 Mbit/s | Live mixes, the listed studios, and the roster's changes |
| `admin invite` | 2,000 studios | 3 KB | The roster's changes since this home's last command |
| `admin usage` of an empty period | 3,000 mixes | 3 KB | The mixes of the period |
| An agent's reconnection | 3,000 mixes | 7 KB | The mixes that it has missed, plus up to about 100 |
| A mix's lookup by name | 10,000 mixes | 1.1 ms | The mixes of that name |

A home downloads the whole roster from a node that has not served that home's roster since its start. In a large roster, new style holders
appear up to a minute late, and invitations and status reports reuse the home's copy for up to a minute.

## The peak before the requester's short training

These ran on an EPYC with only AVX2. Every history verified, and this version completed all mixes and marked none poor. Uploads include the setup.

| Load | Pixels | p50, s | p99, s | Its bound, s | The release's p99, s | Passing blends; the release's | Largest upload of a studio; the release's |
|---|---|---|---|---|---|---|---|
| `peak.json` | 16 | 0.4 | 1.1, 1.1, 1.2 | 0.7 to 0.8 | 6.5, 6.0, 6.3 | 295 to 296; 288 to 290 | 45 KB; 1.5 MB |
| | 32 | 0.7 to 0.9 | 3.4, 3.2, 4.9 | 2.7, 2.6, 3.9 | 32.8, 31.7, 32.6 | 292 to 294; 286 to 289 | 56 KB; 3.0 MB |
| `scenario generate --seed 9031` | 16 | 0.4 | 1.1, 1.1, 1.0 | 0.5 to 0.6 | 5.2, 4.6, 4.5 | 295 to 296; 280 to 283 | 45 KB; 1.2 MB |
| | 32 | 0.6 | 3.7, 3.9, 3.9 | 2.1 | 28.8, 24.1, 23.6 | 291 to 292; 290 to 292 | 57 KB; 2.4 MB |
| `peak.json`, `freehand photos --count 780` | 256 | 5.2 to 7.6 | 19.8, 22.2, 22.4 | 14.1, 16.4, 16.7 | 529, 577, 578 | Not scored | 71 KB; 6.1 to 6.5 MB |

The three loads ran on commits 4a8d39b0, 09b32f13 and 96c7761a. At 256 pixels the release marked 80 mixes poor, and a timeout ended the last mix of its third run.
**Missed target:** p99 is 1.34 to 1.41 times its bound at 256 pixels, not 1.3. All studios share the host's cores; [the journal](peak-with-deposits.md) has the analysis.

With **real photos**, the earlier commit 7df886c3 took 15.4, 12.3 and 14.7 s, and the release 418, 377 and 415 s. Those runs had 43 machines with 2 Zen 4 vCPUs each, and 2% packet loss.

## Real photos on separate machines, before the work on the hard cases

[where-the-time-goes.md](where-the-time-goes.md#after-the-changes) has the runs that the manual listed, including the only ones with workers and with downlinks of 1 Mbit/s.
During that peak a studio uploaded at most 17 KB, and 7 MB with the release.

## The final runs on one machine

The manual's peak with drawn data and its `sketchmix bench` rows ran on 82fd6edb, before 23c404e0 restored the teacher's schedule, which is in the untimed setup. A time budget skipped
this version's third run at 32 pixels. Onboarding ran on cbb68f0c. Two fixes came after both: 8c28288a and 395bc0c0.

## The manual's other figures before those runs

These are of earlier commits, and "this version" is the one of each run. The commands are still in the manual. Only the drawn data, the onboarding and the deltas of 1 and 16 KB were measured again.

### One machine

With real photos, each of these ran once on a Zen 4, and every history verified. No mix of the first two was marked poor.

| Load | p99, s | Its bound, s |
|---|---|---|
| `peak.json` | 5.2 | 4.3 |
| `sleep.json`: all 900 mixes complete | 3.3 | 2.7 |
| `kept-styles.json`: the slowest mix whose styles the requester has | 0.33 | |
| The other requesters, without faults | 6.7 | |
| While the busiest studio is lost; throttled; flapping | 5.7; 6.4; 5.8 | |
| While the leader crashes | 3.5 | |

The drawn data ran on a Zen 3 whose host was overloaded in all but this version's first run, which slowed both versions. Every history verified.

| Pixels | p99, s | Its bound, s | The release's p99, s | Passing blends; the release's | Largest upload of a studio, with the setup |
|---|---|---|---|---|---|
| 16 | 1.0, 3.8, 1.4 | 0.8, 1.6, 0.9 | 8.6, 5.9, 22.3 | 295 to 296; 286 to 289 | 44 KB |
| 32 | 3.3, 19.2, 14.7 | 2.7, 8.8, 8.1 | 40.8, 45.4, 74.9 | 295 to 296; 284 to 289 | 55 KB |

On an idle host, the release takes 6 and 32 s.

### Onboarding

An agent with 2 slots joins with 15 styles and 20,000 pairs from real photos, 2,000 of them with 12 megapixels. The machine was a Zen 3 without AVX-512, and
the runs without workers ran at the same time. They are of commit 60d0f25b, whose teacher had about half of this version's steps and two thirds of its pairs, so the final code takes longer.

| Workers × slots | First mix, s | A partner's mix after the deletion of a trained pair, s | Of another pair, s | The agent's peak, MiB |
|---|---|---|---|---|
| None | 46.5, 46.6, 47.0 | 40.8, 41.9, 46.3 | 2.3, 2.6, 3.0 | 782 to 908 |
| 3 × 4, on the same machine | 44.7 | | 1.5 | |
| 12 × 1, which filled that machine | 61.5 | | 1.7 | |
| Release 2f407166, none | 101.7, 103.5, 104.0 | 179; two runs were stopped | 1.0, 1.1, 1.7 | 678 |

**Missed targets:** the first mix takes ten times the hardware limit of 4.7 s instead of twice, and workers do not cut it to a quarter. The one-time training is 83% of
it, and runs on one machine. [The journal](onboarding-timeline.md) has the time by phase.

### Large consortia

These ran once on a Zen 3, at 16 pixels. With sleeping studios, and with a leader crash and a wiped node added, p99 was 1.2 s of the requester's
awake time, and a node peaked at 0.96 GB.

If 500 studios share 15 styles each with all, a node stores 217 MB and peaks at 1.1 GB. After a recovery, all deposits are back in 19 s.
Sharing with all costs 100 bytes per other studio, which would be 18 GB per node at 10,000 studios. Sharing by lists has no such cost.

### Coordinator

`sketchmix bench` drives a cluster with synthetic studios that use the real client, and checks every version. Three nodes and the load shared
an EPYC and one disk.

| Delta | `--mixes`; `--inflight` | Uploads per second | The release's | Limit |
|---|---|---|---|---|
| 1 KB | 7,500; 2,000 | 49,700, 50,300, 49,300 | 46,700, 54,300, 58,200 | Applying commands in order |
| 16 KB | 7,500; 600 | 18,900 | 18,600 | The disk |
| 390 KB | 600; 100 | 612, 710, 434 | 456, 439, 557 | The disk |

More nodes add no capacity. `scripts/measure-coordinator.py MEASUREMENT ./sketchmix` gives each of three nodes two vCPUs of an EPYC:

| Measurement | Result |
|---|---|
| `storm`: all nodes of 10,000 studios restart | All reconnect in 31 s, with two elections. |
| `idle`: 10,000 studios | 0.69 to 0.73 cores and 1.3 GiB per node |
| `age`: one node without clients, after 200,000 mixes | 0.023 cores, from a minute after the last mix |
| `flood`: one of 1,000 studios repeats a request | The others' median rises by at most 1.25 times. |

**Missed targets:** in a flood's first five seconds, the others' p99 rises by up to 3.6 times instead of 2, to at most 52 ms. A storm should need only one election.

### Training steps

These are times on one vCPU of a busy Zen 5. `GODEBUG=cpu.avx512f=off` selects AVX2.

| Work | AVX-512 | AVX2 | Eager PyTorch |
|---|---|---|---|
| A `-v2` discriminator's step at 16; 32; 256 pixels, ms | 0.09; 0.4; 1.8 | 0.11; 0.8; 4.4 | 2.6; 6.8; 10.8 |
| A partner's new style at 256 pixels, without random strokes, ms | 66 to 80 | 121 to 139 | |
| With random strokes, ms | 121 to 127 | 211 to 233 | |
| A kept style, ms | 10 to 11 | 16 to 20 | |
| A deposit, without its style's verdict of about 5 s, s | 4.7 to 6.2 | 9.8 to 10.2 | |
