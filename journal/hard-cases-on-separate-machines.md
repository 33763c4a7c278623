# The hard cases on separate machines

## The question

[where-the-time-goes.md](where-the-time-goes.md) timed the calm peak, without histories. How long do designers wait while the busiest studios change their pairs and lists, when half of the
studios deposit per mix, without deposits, through a leader crash or a takeover, and with more mixes or studios? Which step takes the time, and how far is each load from its limit?

One host cannot answer that. The calm peak alone is 9 s of work for 32 vCPUs, and 40 deposits or five one-time trainings add several times as much. The smallest cluster that can has one machine for
each of the 40 studios and 3 nodes, and one for the standby.

## Method

Each studio had a Zen 5 virtual machine with 4 vCPUs, and each node one with 2. With 120 studios, three agents shared a machine. The agents had the scenario's slots and slowdown, no workers, and
about 220 pairs from real photos in one of 10 styles. They reached the nodes through the simulation's link shaper, so without packet loss. Traffic between machines used tunnels on their own vCPUs. One
thread's multiply-add rate was 212 to 221 GFLOP/s in the median, and as low as 128 on a machine with busy neighbors.

Every run had a new consortium. Its untimed setup reused each style's one-time training, except in the load without deposits, where the setup trained only the teachers. A request is one
`mix create --wait`, timed from its scheduled start to the durable generator. The command exits, and the generator draws, one round trip later: that adds up to 0.5 s to p99.

**Each figure is one run, and the builds did not alternate.** Runs with only a leader crash or added pairs show the calm peak's spread: 2.0 to 2.2 s with 09d6f8be, and 1.3 to 1.4 with 5c187e7f.
All 42 runs recorded every agent's history, and `verify --merge` found no violation. No mix failed or was partial. Each studio drew with up to 8 of its generators, without an error.

| Load | What happens during `peak.json` |
|---|---|
| Approval | The 20 odd-numbered studios require it. A script approves each mix as soon as its event arrives, and repeats a failed approval. |
| Lists | Each of the five studios in most cohorts replaces an unrelated studio on its list every 3 s. Every studio draws a photo every 2 s. |
| Deletions | The same, and the five add 20 pairs at 0.5 s and delete one at 1 to 5 s. Two of them are laptops. |
| Leader crash | SIGKILL at 5 s, and a restart 5 s later |
| Takeover | SIGKILL of the busiest studio's agent at 3 s. Its standby has another machine. |

## The limits

A patched build counted the operations that the tapes' convolutions and Muon execute. That omits the Gram matrices and the Hartley transforms, which [requester-roofline.md](requester-roofline.md) includes.

| GFLOP; at the float32 peak; measured CPU time on laptops | 09d6f8be | 5c187e7f |
|---|---|---|
| A requester's new style | 8.04; 37 ms; 96 ms | 6.41; 29 ms; 75 ms |
| A kept style | 1.13; 5 ms; 15 ms | 0.56; 2.6 ms; 8.6 ms |
| A deposit | 659; 3.0 s; 8 to 15 s | 419; 1.9 s; 7 to 10 s |
| A whole one-time training | 2,904; 13 s; 49 and 59 s | 2,664; 12 s; 44 and 57 s |

The calm limit is `bound.ComputeDepositBound` with the times at the peak, 27 KB for each version and distinct deposit, and one round trip. It assumes a scheduler that knows all requests and
sacrifices 1% of them, so it is loose at 3,000 mixes. Where mixes wait for a partner, the limit is the p99 of the partner's operations at the peak with its slowdown, plus its upload and the round trips.
A whole deposit per mix would need 12.0 s on the busiest uplink. A key per mix needs almost nothing, so the calm limit holds. All limits are those of the present operations, not of the fewest possible.

## Results

p99 in seconds. 09d6f8be has the fixes that 2f407166 lacks, and the work of where-the-time-goes.md. 5c187e7f has the first changes for these loads. An empty cell was not run.

| Load | 2f407166 | 09d6f8be | Its limit | 5c187e7f | Its limit | Within the aim? |
|---|---|---|---|---|---|---|
| Calm, `peak.json` | 5.73 | 2.17 | 0.59 | 1.34 | 0.50 | No: 2.7 times the limit |
| Seed 5701 | 3.74 | 2.17 | 0.49 | 1.26 | 0.43 | No: 2.9 |
| Seed 5702 | | 2.20 | 0.60 | 1.46 | 0.50 | No: 2.9 |
| Seed 5703 | | 2.09 | 0.63 | 1.33 | 0.56 | No: 2.4 |
| No deposits at the start | 32.8 | 34.6 | 7.8 | 24.4 | 5.1 | No: 4.8 |
| Approval | 65.5 | 38.0 | 0.58 | 3.04 | 0.51 | No: 6.0 |
| Its failed calls, for 502 approvals | 276 | 173 | | 0 | | |
| Half have `--offline-use=false` | | 30.2 | 0.58 | 2.27 | 0.50 | No: 4.5 |
| Lists | 7 unfinished at 60 s | 2.73 | 0.59 | 1.76 | 0.50 | Yes |
| Only added pairs, and draws | | | | 1.43 | 0.51 | Yes |
| Deletions: the 71 mixes without those five | 4.14 | 1.93 | 0.58 | 1.48 | 0.51 | Yes |
| Deletions: all mixes | 9 unfinished at 240 s | 153 | 34 | 147 | 31 | Yes: all complete |
| 3,000 mixes | 25.3 | 9.18 | 0.43 | 6.05 | 0.38 | No: 16 |
| 120 studios, 900 mixes | 8.75 | 3.55 | 0.59 | 2.67 | 0.51 | No: 5.2 |
| Leader crash | 5.73 | 2.01 | 0.58 | 1.42 | 0.50 | Yes |
| Takeover: all mixes | 7.74 | 8.38 | | 7.76 | | Yes: a takeover takes 11 s |
| Takeover: the other requesters | 4.85 | 2.24 | 0.58 | 1.55 | 0.51 | Yes |

The fixes between 2f407166 and 09d6f8be were not timed by themselves. Only the load without deposits and the takeover are slower, by 5 and 8%, which one run cannot resolve.

## Where the time goes

Seconds, and a phase's end counts from the first request. `scripts/analyze-peak.py` makes these from the agents' logs. Its steps omit the command's start, and with 09d6f8be its read of the catalogue.
A studio counts as computing while any of its slots works.

### 09d6f8be

| | Calm | No deposits | Approval | Deletions | 3,000 mixes | 120 studios | Leader crash |
|---|---|---|---|---|---|---|---|
| A request: typical; p99; slowest | 0.74; 2.17; 2.31 | 21.54; 34.56; 37.68 | 13.00; 38.04; 39.80 | 48.05; 152.74; 154.41 | 0.74; 9.18; 10.92 | 0.89; 3.55; 5.13 | 0.75; 2.01; 2.30 |
| A studio's last request is acknowledged: half; 90%; last | 8.9; 10.1; 10.7 | 8.9; 10.1; 10.4 | 9.0; 10.1; 10.6 | 8.9; 10.1; 10.3 | 10.1; 10.8; 11.1 | 9.3; 9.9; 10.6 | 8.9; 10.1; 10.4 |
| It has its last version | 8.9; 10.1; 10.7 | 31.9; 36.7; 36.8 | 40.6; 46.6; 48.3 | 153.8; 154.8; 158.8 | 10.1; 10.8; 11.1 | 9.3; 9.9; 10.6 | 9.0; 10.1; 10.4 |
| It has its last deposit | 9.1; 10.4; 10.9 | 32.1; 36.9; 37.0 | 40.8; 46.7; 48.7 | 153.9; 155.1; 159.0 | 10.2; 11.0; 11.3 | 9.5; 10.1; 10.9 | 9.1; 10.4; 10.7 |
| Its last generator is durable | 9.4; 10.6; 11.8 | 32.4; 37.2; 40.1 | 41.4; 47.4; 49.5 | 154.2; 155.5; 159.4 | 10.5; 17.1; 20.5 | 9.8; 10.6; 12.1 | 9.4; 10.6; 11.7 |
| The long tail | 1.1 | 2.9 | 2.1 | 3.8 | 3.4 | 1.5 | 1.1 |
| Studios' time up to the 90%, in %: computing; disk; receiving | 21.6; 0.5; 6.7 | 50.3; 0.1; 1.8 | 6.0; 0.1; 2.2 | 8.9; 0.0; 0.5 | 40.6; 1.4; 5.7 | 27.5; 0.5; 6.9 | 21.8; 0.5; 6.9 |
| Waiting for the coordinator; for partners; for a designer | 7; 0; 64 | 0; 35; 13 | 2; 70; 20 | 0; 77; 13 | 15; 0; 37 | 5; 0; 60 | 7; 0; 64 |
| Sending: an uplink's busy time, mean; highest | 0.1; 0.2 | 0.4; 0.5 | 3.8; 25.2 | 1.2; 11.5 | 0.7; 1.0 | 0.1; 0.2 | 0.1; 0.2 |
| A typical request: queued; computing; disk | 0.00; 0.26; 0.01 | 0.16; 0.35; 0.01 | 0.00; 0.41; 0.01 | 0.11; 0.31; 0.01 | 0.01; 0.13; 0.01 | 0.01; 0.33; 0.01 | 0.01; 0.25; 0.01 |
| Receiving; coordinator; partners | 0.15; 0.15; 0.00 | 0.17; 0.12; 20.77 | 0.16; 0.15; 12.46 | 0.17; 0.14; 47.41 | 0.06; 0.28; 0.00 | 0.18; 0.17; 0.00 | 0.16; 0.17; 0.00 |
| The slowest 1%: queued; computing; disk | 0.64; 1.27; 0.01 | 0.34; 0.57; 0.01 | 0.00; 0.58; 0.01 | 33.30; 1.20; 0.02 | 9.37; 0.21; 0.01 | 2.75; 1.08; 0.01 | 0.81; 0.92; 0.01 |
| Receiving; coordinator; partners | 0.13; 0.07; 0.00 | 0.12; 0.10; 35.55 | 0.25; 0.29; 37.48 | 0.38; 0.47; 118.09 | 0.04; 0.25; 0.00 | 0.20; 0.10; 0.00 | 0.16; 0.09; 0.00 |

### 5c187e7f

| | Calm | No deposits | Approval | Deletions | 3,000 mixes | 120 studios | Leader crash |
|---|---|---|---|---|---|---|---|
| A request: typical; p99; slowest | 0.41; 1.34; 1.50 | 16.47; 24.40; 25.71 | 1.52; 3.04; 3.31 | 44.01; 146.81; 149.00 | 0.30; 6.05; 6.84 | 0.47; 2.67; 4.35 | 0.42; 1.42; 1.80 |
| A studio's last request is acknowledged: half; 90%; last | 8.9; 10.0; 10.2 | 8.9; 9.9; 10.1 | 8.9; 9.9; 10.1 | 8.9; 9.9; 10.2 | 10.1; 10.2; 10.4 | 9.3; 10.0; 10.3 | 8.9; 9.9; 10.1 |
| It has its last version | 8.9; 10.0; 10.2 | 24.2; 24.7; 24.8 | 9.6; 11.1; 11.4 | 148.6; 148.7; 148.8 | 10.1; 10.2; 10.4 | 9.3; 10.0; 10.3 | 8.9; 9.9; 10.1 |
| It has its last deposit | 9.1; 10.0; 10.3 | 24.5; 25.0; 25.1 | 9.8; 11.2; 11.7 | 148.7; 149.0; 149.3 | 10.1; 10.2; 10.4 | 9.4; 10.1; 10.3 | 9.1; 10.0; 10.2 |
| Its last generator is durable | 9.2; 10.3; 11.3 | 24.6; 26.0; 28.4 | 10.0; 11.6; 12.9 | 148.9; 149.7; 151.4 | 10.2; 11.6; 14.9 | 9.6; 10.4; 12.0 | 9.2; 10.2; 11.2 |
| The long tail | 1.0 | 2.4 | 1.3 | 1.8 | 3.3 | 1.6 | 1.0 |
| Studios' time up to the 90%, in %: computing; disk; receiving | 17.4; 0.4; 1.4 | 51.9; 0.1; 2.3 | 18.3; 0.4; 6.4 | 8.3; 0.0; 0.3 | 45.0; 2.1; 2.3 | 21.0; 0.6; 1.8 | 18.3; 0.4; 1.4 |
| Waiting for the coordinator; for partners; for a designer | 8; 0; 73 | 1; 38; 6 | 6; 27; 42 | 0; 75; 16 | 26; 0; 25 | 7; 0; 69 | 8; 0; 72 |
| Sending: an uplink's busy time, mean; highest | 0.1; 0.1 | 0.3; 0.5 | 0.2; 0.6 | 0.4; 1.6 | 0.5; 0.7 | 0.1; 0.1 | 0.1; 0.1 |
| A typical request: queued; computing; disk | 0.00; 0.19; 0.01 | 0.15; 0.27; 0.01 | 0.03; 0.23; 0.01 | 0.05; 0.21; 0.01 | 0.00; 0.06; 0.01 | 0.00; 0.21; 0.01 | 0.00; 0.20; 0.01 |
| Receiving; coordinator; partners | 0.03; 0.17; 0.00 | 0.16; 0.15; 15.68 | 0.16; 0.14; 0.93 | 0.15; 0.17; 44.10 | 0.01; 0.20; 0.00 | 0.04; 0.19; 0.00 | 0.03; 0.17; 0.00 |
| The slowest 1%: queued; computing; disk | 0.66; 0.57; 0.01 | 0.46; 0.43; 0.05 | 0.59; 0.87; 0.01 | 32.86; 0.79; 0.01 | 5.61; 0.20; 0.03 | 0.75; 2.23; 0.04 | 0.52; 0.96; 0.01 |
| Receiving; coordinator; partners | 0.13; 0.08; 0.00 | 0.14; 0.10; 24.07 | 0.17; 0.11; 1.47 | 0.23; 0.40; 113.90 | 0.04; 0.38; 0.00 | 0.06; 0.22; 0.00 | 0.08; 0.08; 0.01 |

### Why the last were last, and what stands in the way

| Load | Cause |
|---|---|
| Calm, 120 studios | More work on slower machines: laptops with one slot and 15 to 28 new styles. Tasks run at 40% of the peak rate. |
| 3,000 mixes | The same. With 5c187e7f the last laptop computes for 14.2 of its 14.9 s, on 38 new and 185 kept styles. |
| No deposits | Waiting for the laptops' deposits, which are stored after 18 to 25 s with 5c187e7f. That stage runs at a fifth to a quarter of the peak rate. |
| Deletions | Waiting for two laptops, which train in full for 110 and 142 s with 5c187e7f. The mixes that a laptop requests queue behind that training. A studio with 4 slots takes 30 to 48 s. |
| Approval, 09d6f8be | Waiting for the busiest uplinks. Each mix took a whole deposit, one at a time, and so did the requester's own style. The busiest sent for 25 s. Approvals timed out after 5 s, and a run in which the script did not repeat them left 55 mixes waiting. |
| Approval, 5c187e7f | An approval takes up to 1 s. A requester trains a partner's unchanged style again for further mixes: one laptop had 32 new and 3 kept styles, against 20 and 15 in the calm peak. |
| Takeover | The fault. The studio's four later requests end 12 to 13 s after the kill. |

## Beyond these loads

With 5c187e7f, every mix completed and every history verified, so no limit of correctness was found.

| Load within 10 s | p50; p99, s | What gives way |
|---|---|---|
| 3,000 mixes with approval | 2.0; 13.4 | Laptops train up to 116 new styles, although 39 exist. |
| 3,000 mixes with list changes, draws and a leader crash | 0.3; 8.6 | Laptops. The slowest draw took 4.9 s. |
| 10,000 mixes | 6.4; 25.1 | Laptops verify 740 kept styles. A downlink is busy for 18 s, and a typical mix waits 4 s for the coordinator's answers. A node peaks at 1.3 GB. |
| 120 studios, 9,000 mixes | 7.6; 27.4 | Laptops with about 90 new styles, and shared machines whose hosts withheld CPU time. A node peaks at 1.4 GB. |

In each of the last two runs, a node whose host withheld CPU time reported itself degraded and stopped serving for 7 to 10 s.

## The sketches

Each studio drew 12 unseen photos in one partner's unmixed style, and `freehand score` compared them with that style's references. The table has the mean style distance over all runs. Each build has
only about four trainings per style, which the runs reused. The styles are not new to the project, so this is no held-out test.

| Build | Mean | Brush | Double | Fineliner | Hatch | Marker | Pencil | Ruled | Stipple | Wash | Woodcut |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2f407166 | 0.096 | 0.101 | 0.088 | 0.056 | 0.100 | 0.077 | 0.134 | 0.089 | 0.080 | 0.084 | 0.147 |
| 09d6f8be | 0.089 | 0.081 | 0.076 | 0.097 | 0.121 | 0.068 | 0.144 | 0.088 | 0.088 | 0.087 | 0.045 |
| 5c187e7f | 0.091 | 0.078 | 0.075 | 0.110 | 0.119 | 0.075 | 0.152 | 0.091 | 0.083 | 0.081 | 0.041 |

**The mean hides a loss.** Woodcut and brush have gained since 2f407166, but fineliner's distance has doubled: 0.050 to 0.064 in 44 scores, against 0.098 to 0.123 in 107. Hatch and pencil lost 0.02 each.
Most of that came from the tracing of the enlarged files, and is [won back](bugs/curves-exaggerate-dense-lines.md). On sheets of 40 blends, 09d6f8be and 5c187e7f look alike, and every sketch shows its garment (model-labelled).

No mix of 2f407166 or 5c187e7f was marked poor. With 09d6f8be, 28 of the peak's mixes were, because one of the four trainings on the same pairs of the style `double` missed the verdict's limit. After the
deletions 95 were, because a new training of `fineliner` scored 1.01 against the limit of 1. The run without deposits trained all styles again, and had no mark.

## Wrong guesses

- I expected list changes to stall the peak, as they stall 200 mixes of one requester. With 300 mixes on 40 requesters that happens only with 2f407166.
- I expected the uplink to be the only cost of approvals. The approvals themselves failed, without any fault.
- I took 614 uploads for 416 confirmed approvals as duplicates. No deposit was stored twice: requesters also deposited their own styles.

## The final code

**The question.** More than 50 commits followed 5c187e7f. Among them are a limit of 8 deposit downloads per requester, and changes of the training, the verdict and the tracing.
What did they cost or gain in each load above? Does the calm peak's gain hold in alternating runs and on unused seeds, when a request ends only once its generator draws? The cluster is the same, for the same reason.

**These machines were half as fast.** They had Zen 4 vCPUs on busy hosts: one thread's median rate was 97 to 102 GFLOP/s, against 212 to 221 above. The hosts withheld 2 to 3 CPU-seconds from the mean machine
during a calm peak, against 0.7. So these figures cannot be compared with those above, and the first half of the question stays open: 5c187e7f did not run here. Only the release did.

The code is cbb68f0c. Later fixes, among them 395bc0c0 in a requester's calls, were not timed. A new style without random strokes now executes 5.29 GFLOP, a kept one 0.56, a deposit 474 and a whole
one-time training 2,692. The limits use those counts for all styles. On laptops a new style took 129 to 132 ms against 53 at the peak rate, and a kept one 14 to 15 against 5.6.

Seconds. The limit ends at the durable generator. The calm runs alternated with the release, and every other load ran once.

| Load | p99 until durable | Until it draws | Limit | Within the aim? |
|---|---|---|---|---|
| Calm, `peak.json` | 3.38, 3.15, 3.36 | 3.44, 3.27, 3.43 | 0.74 to 0.75 | No: draws after 4.4 to 4.6 times the limit |
| The same with 2f407166 | 15.1, 17.0, 13.5 | 15.2, 17.2, 13.6 | 1.17 to 1.20 | |
| Unused seeds 5711; 5712; 5713 | 3.20; 4.35; 2.81 | 3.31; 4.48; 2.89 | 0.79; 0.79; 0.87 | No: 4.2; 5.7; 3.3 |
| No deposits at the start | 45.5 | 45.7 | 12.2 | No: 3.8 |
| Approval, with no failed call of 502 | 5.44 | 5.51 | 0.75 | No: 7.3 |
| Half have `--offline-use=false` | 4.93 | 5.00 | 0.74 | No: 6.8 |
| Lists | 3.00 | 3.07 | 0.75 | Yes |
| Deletions: all mixes; the 71 without those five | 228; 1.96 | 229 | 67 | Yes: all complete, after 3.4 times the limit |
| 3,000 mixes | 23.1 | 23.5 | 1.07 | No: 22 |
| 120 studios, 900 mixes | 5.24 | 5.30 | 0.86 | No: 6.2 |
| Leader crash | 3.52 | 3.60 | 0.73 | Yes |
| Takeover: all mixes; the other requesters | 7.97; 3.07 | 8.11 | 0.74 | Yes |

Every history verified, every mix completed, none was marked poor, and no draw failed.

The limit of 8 downloads cost nothing that shows in the calm peak: a mix has its deposits after 0.49 to 0.51 s at p99, against 0.48 with 5c187e7f. The release's p99 is 4.6 times this code's in the mean, and was 4.3 times that of 5c187e7f.

### Phases

The calm column is the run with the highest p99.

| | Calm | No deposits | Approval | Deletions | 3,000 mixes | 120 studios | Leader crash |
|---|---|---|---|---|---|---|---|
| A request: typical; p99; slowest | 0.60; 3.38; 3.72 | 34.55; 45.51; 46.03 | 1.91; 5.44; 6.65 | 54.09; 228.35; 231.35 | 0.45; 23.14; 25.08 | 0.68; 5.24; 7.59 | 0.59; 3.52; 3.92 |
| A studio's last request is acknowledged: half; 90%; last | 8.9; 9.9; 10.2 | 8.9; 9.9; 10.2 | 8.9; 9.9; 10.1 | 8.9; 9.9; 10.2 | 10.1; 10.3; 10.5 | 9.3; 10.0; 10.3 | 8.9; 9.9; 10.2 |
| It has its last version | 8.9; 9.9; 10.2 | 44.7; 44.8; 44.9 | 9.8; 11.2; 11.5 | 228.7; 228.8; 228.8 | 10.1; 10.3; 10.5 | 9.3; 10.0; 10.3 | 8.9; 9.9; 10.2 |
| It has its last deposit | 9.1; 10.0; 10.3 | 44.9; 45.1; 45.6 | 10.0; 11.4; 11.9 | 228.8; 229.1; 229.3 | 10.1; 10.3; 10.5 | 9.4; 10.1; 10.3 | 9.1; 10.0; 10.3 |
| Its last generator is durable | 9.5; 10.5; 12.2 | 45.2; 46.5; 53.9 | 10.4; 12.7; 14.7 | 229.0; 230.0; 241.2 | 10.2; 19.7; 34.6 | 9.9; 11.3; 17.0 | 9.4; 10.3; 12.6 |
| The long tail | 1.6 | 7.4 | 1.9 | 11.1 | 14.9 | 5.7 | 2.2 |
| Studios' time up to the 90%, in %: computing; disk; receiving | 28.7; 0.7; 1.1 | 50.5; 0.1; 1.6 | 27.5; 0.5; 5.1 | 8.5; 0.0; 0.2 | 41.5; 1.4; 1.4 | 30.6; 0.7; 1.4 | 28.2; 0.6; 1.2 |
| Waiting for the coordinator; for partners; for a designer | 7; 0; 62 | 0; 43; 4 | 5; 23; 39 | 0; 78; 13 | 12; 0; 44 | 6; 0; 61 | 8; 0; 62 |
| Sending: an uplink's busy time, mean; highest | 0.1; 0.1 | 0.4; 0.5 | 0.2; 0.6 | 0.6; 2.2 | 0.5; 0.7 | 0.1; 0.1 | 0.1; 0.1 |
| A typical request: queued; computing; disk | 0.01; 0.34; 0.02 | 0.41; 0.45; 0.01 | 0.03; 0.36; 0.01 | 0.07; 0.45; 0.01 | 0.01; 0.13; 0.02 | 0.00; 0.40; 0.02 | 0.01; 0.32; 0.01 |
| Receiving; coordinator; partners | 0.02; 0.17; 0.00 | 0.21; 0.16; 33.22 | 0.17; 0.14; 1.16 | 0.20; 0.20; 53.09 | 0.01; 0.25; 0.00 | 0.03; 0.19; 0.00 | 0.03; 0.18; 0.01 |
| The slowest 1%: queued; computing; disk | 1.99; 1.31; 0.01 | 1.21; 1.03; 0.01 | 3.48; 1.24; 0.01 | 5.53; 2.63; 0.05 | 22.88; 0.15; 0.07 | 4.71; 1.16; 0.04 | 2.56; 0.98; 0.01 |
| Receiving; coordinator; partners | 0.14; 0.09; 0.01 | 0.54; 0.19; 42.72 | 0.26; 0.09; 1.17 | 0.43; 0.45; 221.22 | 0.00; 0.37; 0.01 | 0.09; 0.12; 0.00 | 0.14; 0.12; 0.01 |

The last are last for the same reasons as above. At half the speed the laptops' queues grow more than twofold, which the limit does not show, because its scheduler sacrifices 1% of the requests.
With 3,000 mixes the last laptop computed for 33.6 of its 34.6 s, on 38 new and 241 kept styles, and its host withheld 69 CPU-seconds from its 4 vCPUs. With approval a laptop still trains 32 new styles instead of 20.
After their deletions the two laptops train in full for 186 and 219 s.

### Style distance

The method is that of [the sketches](#the-sketches), and the release's row now includes its three runs here.

| Build | Mean | Brush | Double | Fineliner | Hatch | Marker | Pencil | Ruled | Stipple | Wash | Woodcut |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2f407166 | 0.096 | 0.102 | 0.090 | 0.056 | 0.098 | 0.077 | 0.136 | 0.089 | 0.080 | 0.084 | 0.146 |
| cbb68f0c | 0.083 | 0.079 | 0.077 | 0.076 | 0.113 | 0.064 | 0.122 | 0.084 | 0.083 | 0.078 | 0.049 |

The mean has gained, mostly by woodcut. **Fineliner and hatch are still worse than with the release**, by 0.020 and 0.015. On a sheet of 40 blends every sketch shows its garment (model-labelled).

## The end of the round

**The question.** Since cbb68f0c, requesters train patterned and grainy styles for longer, which raised p99 by 18% on one machine, and the homes store more for each mix. What is the main figure now, beside 2f407166,
and do the hard loads still complete? One host cannot run 40 studios' trainings at their own speeds, so the cluster again has one machine for each of the 40 studios and 3 nodes.

The machines were of AMD's family 25, with a median peak of 102 to 108 GFLOP/s. The driver was written again. Each studio trained its own base once for each build, and later runs reused it; 70cdbc5f reused those of e6e14009.
A request is timed until `mix create --wait` exits. Up to three generators of each studio then drew a photo, without an error. Those sketches were neither scored nor viewed.
The limits use the operations of cbb68f0c's shortest training, so they are too low for patterned styles. The limit without deposits is that of the section above.
The load with 3,000 mixes is `scenario generate --seed 7 --mixes 3000`, and the deletions came without added pairs or list changes, so neither compares with the section above.

| Runs, in order | Build | p99, s | The release's, alternating | CPU-seconds of studio-15's mixes |
|---|---|---|---|---|
| Calm | e6e14009 | 3.40, 3.92, 3.65 | 16.23, 17.85, 18.59 | 3.7, 3.9, 3.7 |
| Seeds 5811; 5812; 5813 | e6e14009 | 2.40; 3.07; 3.65 | | |
| Leader crash; approval; no offline use | e6e14009 | 4.44; 7.90; 7.45 | | 5.3 with approval |
| 3,000 mixes; no deposits; deletions | e6e14009 | 13.3; 46.7; 120.6 | | |
| Calm | 70cdbc5f | 9.12, 4.74, 6.06 | 23.49, 18.66, 25.32 | 6.8, 5.0, 5.5 |
| Approval | b98bf908; 70cdbc5f | 10.19; 10.86 | | 6.7; 7.1 |
| Calm | b98bf908 | 6.48 | | 5.7 |

Every mix completed, none was marked poor, and every history verified. One run failed in its setup and was repeated: the driver had started two empty nodes while the previous run's third still ran.

**The later calm runs are slower, most likely because one machine was.** Studio-15, a laptop, took 1.3 to 1.8 times the CPU time for the same 25 new styles, while all studios' sum stayed at 89 to 91 s. The release and b98bf908 were slow then too.
But e6e14009 did not run again, so the two commits were not compared directly. With b98bf908 that sum was 84 s, so the later fixes of the sketches cost about 7% of the requesters' work.

| Seconds, e6e14009 | Calm, first run | Approval | 3,000 mixes | No deposits | Deletions |
|---|---|---|---|---|---|
| A studio's last request is acknowledged: half; 90%; last | 8.9; 9.9; 10.2 | 8.9; 9.9; 10.1 | 10.0; 10.2; 10.3 | 8.9; 9.9; 10.1 | 8.9; 9.9; 10.1 |
| It has its last deposit | 9.1; 10.0; 10.3 | 9.9; 11.2; 12.1 | 10.0; 10.2; 10.3 | 45.3; 45.6; 45.8 | 121.4; 121.7; 121.9 |
| Its last generator is durable | 9.4; 10.3; 12.5 | 10.5; 11.9; 19.0 | 10.1; 16.6; 23.8 | 45.6; 46.7; 56.1 | 121.6; 122.9; 127.0 |
| Studios' time up to the 90%, in %: computing; disk; receiving | 27.5; 0.2; 1.2 | 28.5; 0.2; 5.0 | 43.5; 0.9; 1.5 | 43.7; 0.0; 1.5 | 10.0; 0.0; 0.4 |
| Waiting for the coordinator; for partners; for a designer | 7; 0; 64 | 5; 23; 38 | 13; 0; 41 | 0; 48; 6 | 1; 81; 8 |
| The slowest 1%: queued; computing; partners | 2.5; 0.9; 0.0 | 5.0; 1.8; 1.2 | 13.2; 0.2; 0.0 | 3.8; 1.8; 40.4 | 21.8; 1.8; 96.8 |

**What stands in the way** is still the laptops' computing. A calm mix has its deposits after 0.5 s at p99, and then waits in the queue of one laptop that is nearly always busy, so a slightly slower processor lengthens p99 out of proportion.
With approval, a laptop trains 32 new styles instead of 20.

On one idle machine at 16 pixels, 70cdbc5f had a p99 of 0.95, 0.94 and 0.92 s, and the release, alternating, 1.34, 1.35 and 1.37.
