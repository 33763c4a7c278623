# Where the peak's time goes with deposits

## The question for separate machines

On 32 vCPUs of a Zen 3, the peak at 256 pixels has 13 to 14.5 s of work per vCPU, which is as much as its bound. Without the other studios' mixes, the
laptops' fourth-longest mix takes 14.9 s instead of 21.3 s. So the host's cores are part of what one machine measures. What is p99 with real photos
when each studio has its own machine and a real TCP link of 1 Mbit/s with loss, next to the release's, and with a power loss at the peak?

## Separate machines

Three nodes and 40 studios each had a virtual machine with 2 vCPUs of a Zen 4, which the scenario's 4 or 16 slots shared. Links were
tunnels with an MTU of 1,500 bytes, BBR, 1 Mbit/s each way, 2% loss each way and the scenario's round trips. A plain download reached 97 to 108 KB/s at 200 ms.
Processors can differ by a factor of 2. Each run had a new consortium and a copy of the one-time training. Times end at the generator's durable time, and
`mix create --wait` exits about 0.5 s later. Every listed run completed all 300 mixes. No history was recorded, and no sketch was scored.

| Run, in order | p50, s | p99, s | Slowest requesters |
|---|---|---|---|
| 7df886c3, connected before the links were shaped | 4.5 | 15.4 | A desktop and a rack at 200 ms |
| 88e3997, likewise | 137 | 418 | Laptops |
| 7df886c3 | 3.1 | 12.3 | Laptops |
| 88e3997 | 126 | 377 | Laptops |
| 7df886c3 | 3.0 | 14.7 | Laptops |
| 7df886c3, with power losses | 4.7 | 18.4 | Laptops |
| 88e3997 | 134 | 415 | Laptops |

All three nodes lost power 4 s into the peak and served 2 s later. Nine studios lost it at 10 s. No deposit was uploaded again, the 32 mixes that those
studios had finished kept their numbers and generators, and all 300 generators drew a photo.

- In the first run the busiest requester received its 1 MB at 40 KB/s, and I searched for a window that was too small. There is none. Its connection
  predated the delay, as in [an earlier measurement](link-bytes.md#pacing), and later runs did not repeat it.
- That 1 MB takes 10 s at 1 Mbit/s, so such a downlink is the next limit after the laptops.
- A first power loss made nine studios train for minutes, and I ended that run with 16 mixes open. The script had copied their one-time training without a sync.
- About 57 mixes of each run were marked poor, nearly all through one style, whose teacher commit a2d39857 has since corrected.

## The gap to the bound on one machine

The target is 1.3 times the bound. The Xeon has 1.14 to 1.24 with real photos (1.49 in one later run under other load), and the Zen 3 has 1.24 to 1.42 with procedural ones.

| Part | Evidence | Can the agent remove it? |
|---|---|---|
| The bound starves the three mixes that help most | A model without any overhead serves `peak.json` in order in 1.15 times the bound, and 41 seeds in 1.21 on average. | No: it takes knowledge of all studios' queues. |
| The laptop's slot is idle | From its first request to its last generator, a busiest laptop takes 0.3 to 1.4 s longer than its tasks on the Xeon, and 0.3 to 1.1 s on the Zen 3 without the other studios. That includes the first round trips and download. | At most 5% |
| The host is saturated | On the Zen 3 that gap grows to as much as 6 s, and a new style costs 0.56 to 0.76 CPU-seconds instead of 0.37. | No: real laptops do not share cores. |

In that model, a mix's deadline was its request time plus `k` times its remaining work. The means over the seeds, with 0.42 s per new style and 0.075 s per kept one:

| `k` | 0, as built | 0.5 | 1 | 2 | 4 | Shortest first |
|---|---|---|---|---|---|---|
| p99 over the bound | 1.21 | 1.18 | 1.19 | 1.21 | 1.22 | 1.29 |
| Longest mix over the bound | 1.39 | 1.40 | 1.42 | 1.47 | 1.58 | 1.67 |

The best gains 3%, which is less than the noise, so the order stays. Faster kernels should raise the ratio, because the bound and p99 fall by equal amounts.

I guessed that procedural photos cost more because poor generators are trained again in each mix. On one host they took less CPU time than real photos without any poor mix.

## 500 studios

The first complete run met every target: 3,750 mixes, a p99 of 1.6 s, under 1 GB per node, and a history without violations. The slowest mix took 2.3 s. An earlier attempt was
ended by my own timeout, because the setup took 180 s and scoring the blends takes over a minute more. Each simulated agent polled a file 50 times a second for a fault that
the scenario lacked. Without that, the setup took 139 s, on another host.

## The requester's remaining work

On one thread of an Emerald Rapids Xeon, a new style takes 245 ms and a kept one 52. The fit is about 33 ms of both, and the verdict 13. Assembly kernels
have 87% of the profile, and matrix products 43%. No change was made:

| Attempt, on 9 or 16 styles | Style distance, against the control | Time |
|---|---|---|
| Twice the generator's steps | 0.106, 0.102 | 1.6 times |
| 40% or 70% of the crops on the outline, to allow fewer steps | 0.102 or 0.104, 0.102 | The same |
| 1.5 times the rates; twice the critic's weight | 0.102; 0.104, 0.102 | The same |
| A deposit of 1,200 steps instead of 2,000, for `--cold` | 0.109, 0.105 | About 2 s less, of 14 |
| 4 runs of the deposit's critic instead of 8 | 0.104, 0.105 | No gain that the host's noise shows |

The fit computes each source layer twice, and convolves with identity filters. Removing both would save an estimated 10 ms per style, or 6% of a laptop's work. It is not built.

## The last runs on one machine

At 256 pixels, commit 96c7761a took 19.8, 22.2 and 22.4 s on an EPYC with AVX2, which is 1.41, 1.35 and 1.34 times its bound and a 26th of the release's time. The bound
itself is 14 to 17 s there, because a new style costs 0.57 to 0.62 CPU-seconds while all 32 vCPUs work. The excess is about 5.7 s in each run, as in the earlier runs on
such a host, and I did not divide it further. At 16 and 32 pixels with a new seed, the ratio is 1.7 to 1.9, with an excess of 0.5 and 1.7 s.
