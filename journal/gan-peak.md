# The GAN at peak load

## Problem

The formula of 1dd2685 had a p99 of 2.1 s on Zen 5 and 5.4 s on Zen 3, but learned little. The GAN has to be fast at its quality.
Two commits are references: **ab68ead**, the first on which every size of the GAN runs `peak.json`, and **fe03e12**, with the tuned
models. Further speed work is measured against fe03e12.

## Roofline

`peak.json` has 1,183 memberships and 883 partner generators. Two one-slot laptops with a slowdown of 2.5 bound p99: one is in 79
cohorts, and the other requests 10 mixes. For a p99 of 10 s at 16 pixels a laptop has 8 CPU-seconds, and for 30 s at 32 pixels 16.
The plan allowed 0.07 and 0.15 CPU-seconds per membership, and the same per generator. On Zen 5 the tuned models take 0.05 and 0.31
per membership, and 0.10 and 0.44 per generator. So quality at 32 pixels cost two to three times its budget.

## Measurements

Alternating runs on an idle machine with 32 vCPUs, AVX2 and a float32 peak of 103 GFLOP/s per core:

| | ab68ead | fe03e12 |
|---|---|---|
| 16 pixels: p99, s | 16.9, 11.1, 11.4 | 13.0, 10.9, 11.6 |
| Its bound | 10.5, 6.6, 7.1 | 4.4, 4.3, 4.4 |
| Median blend error; passing blends | 0.35 to 0.37; 236 to 251 | 0.24 to 0.25; 289 to 292 |
| 32 pixels: p99, s | 84.8, 67.5, 74.8 | 91.4, 107.6, 103.4 |
| Its bound | 74.0, 60.9, 65.9 | 61.3, 67.8, 56.7 |

The scorer changed above 16 pixels in a69cdad, so those errors (0.57 and 0.19) are not comparable. A run of fe03e12 at 32 pixels on a
fresh seed was cut off by the measurement's time limit. On a loaded Zen 5, commits just before ab68ead had 7.5 s and 49 s, one run each.

At first the laptop in 79 cohorts spent 13 of its 20 CPU-seconds on heads at 32 pixels, because a head made up every step of its missed rounds.
A separate, smaller step count for heads removed that limit. The tuning then spent the gain, and more, on the requester's generator.

## Wrong guesses

- The uplink was expected to limit the peak on real links. With 1 Mbps both ways it is the downlink: a studio that skips a round still
  downloads its update, 2.35 MB in all at the busiest one against 1.3 MB sent.
- The first bound treated a skipped round as free. It now fits the cost that a missed round adds to the head.
- The budget was set on a processor with bfloat16. Without it, a step at 32 pixels takes 1.7 times as long.

## After the speed work (commit c1bcb90)

The changes and their own gains are in [fewer-steps.md](fewer-steps.md), [winograd-kernels.md](winograd-kernels.md),
[link-bytes.md](link-bytes.md) and [scheduling.md](scheduling.md). These are alternating runs on a machine with 32 vCPUs and AVX2:

| | fe03e12 | c1bcb90 |
|---|---|---|
| 16 pixels: p99, s | 10.7, 9.9, 10.8 | 6.6, 6.5, 21.4 |
| Median blend error; passing blends | 0.243 to 0.250; 288 to 290 | 0.251 to 0.256; 285 to 291 |
| 32 pixels: p99, s | 95.7, 93.3, 93.9 | 32.2, 31.0, 33.0 |
| Median blend error; passing blends | 0.18 to 0.20; 278 to 289 | 0.18 to 0.19; 288 to 290 |

In the new commit's third pair of runs, the vCPUs waited 1,219 s for their host, against 5 to 125 s in the others. That probably explains the 21.4 s.

At 32 pixels, the busiest laptops work without a pause once the first rounds have ended, so only less work helps. One partner's generator
cannot be shared between concurrent mixes: every member of a mix has shaped it, and few cohorts include another.

3 to 8% of the blends score above 0.5, as before. If those counted as infinite, so would p99. The same mixes fail from run to run. At 16
pixels most have a large share of the requester's own style, which makes the score's denominator small.

## Faults that the last test run found

That run shared its machine with a benchmark of the coordinator.

- A stopping node answered a call with `Canceled`, which the client returned to its caller. The client now fails over.
- A worker got no task in two tests. Every change of the styles ended its poll, which is the probable cause. Now only changed bases do.
- `TestEquallySlowNodesKeepTheirClients` saw one reconnection too many. The cause is unknown; 24 concurrent repetitions passed. The test is unchanged.
- In the next run, a lagging node served again after it had shed its clients. By the code, one late proposal ends a stall before the lag is
  confirmed. A stopped node now resumes only after a prompt proposal, or when no peer is much faster.
- With 30 further test processes on the machine, a starved node counted as degraded and ended a test's raw upload. CI now runs one package at a time.
