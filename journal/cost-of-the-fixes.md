# What the fixes since 178d49d cost

The two commits ran alternately, three times each, on an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC.

| Measurement | 178d49d | With the fixes | Commit |
|---|---|---|---|
| p99 of `scenarios/peak.json` at 16 pixels, s | 6.43, 6.63, 5.91 | 6.71, 6.22, 5.81 | fc5899c |
| Passing blends of 300 in those runs | 289, 289, 288 | 287, 288, 291 | fc5899c |
| The same p99, in a later series | 6.76, 6.25, 6.41 | 6.63, 6.75, 6.88 | 5080488 |
| Passing blends of 300 in those runs | 289, 289, 292 | 287, 287, 288 | 5080488 |
| The same p99, on a contended host | 7.14, 9.79, 7.95 | 9.64, 8.92, 6.99 | ace102c |
| Seconds for which the vCPUs waited in those runs | 36, 257, 92 | 228, 144, 30 | ace102c |
| Passing blends of 300 in those runs | 288, 289, 286 | 286, 290, 291 | ace102c |
| The same p99, on a less contended host | 7.75, 7.47, 7.48 | 7.73, 6.54, 6.91 | 7822db9 |
| Seconds for which the vCPUs waited in those runs | 103, 221, 102 | 201, 85, 33 | 7822db9 |
| Uploads per second of 1 KB, with the flags in docs/performance.md | 45,483, 57,291, 59,236 | 53,089, 56,265, 56,204 | 7eb0898 |
| Wall time of that benchmark, with its setup and the removal of its 1,000 studios, s | 28.7, 24.6, 24.1 | 34.9, 32.0, 32.1 | 7eb0898 |
| Uploads per second of 1 KB, in a later series | 41,060, 55,937, 60,189 | 53,898, 56,545, 56,062 | 4d6a645 |
| Of 16 KB | 14,046, 18,156, 18,061 | 17,854, 16,683, 16,747 | 4d6a645 |
| Of 390 KB | 642, 396, 831 | 673, 808, 821 | 4d6a645 |
| Uploads per second of 1 KB, on a heavily contended host | 14,332, 30,593, 24,358 | 16,646, 36,868, 25,024 | e1a0cad |
| Of 16 KB | 2,874, 10,882, 8,931 | 4,220, 5,048, 7,633 | e1a0cad |
| Of 390 KB | 256, 439, 402 | 526, 392, 469 | e1a0cad |
| Of 16 KB, in four further runs on such a host | 5,701, 5,218, 6,059, 6,235 | 3,477, 6,748, 5,039, 6,576 | 7822db9 |

The throughput and the first peak series are within the spread of 178d49d. Its first run of the later throughput series had a
contended host; against its other two, the median at 16 KB is 7% lower. In the later peak series, the median p99 is 5% higher and about
two fewer blends pass, which three runs do not separate from the noise. So the figures in the docs stand.
At ace102c the median p99 is 12% higher, but each run's p99 follows its wait for the host, and the two least contended runs have 7.14 and 6.99 s.
At 7822db9 it is 8% lower, with less waiting. In the last two throughput series the vCPUs waited about as long as they ran, so those show no
difference beyond their noise. Their whole runs took 12% and 16% more CPU time with the fixes.
Most of the benchmark's further 8 s
come after its load, when it removes its studios and the nodes stop. We did not look for the cause. Larger images were not measured. Each
`bugs/*.md` has the costs of its own fix.

## Quality

Both ablation tables of docs/method.md were run once at 178d49d and once at 4d6a645. Every error and byte count is the same in both, and as documented.
The commands of docs/real-photos.md ran alternately, three times each, on one set of pairs from 4d6a645, while the machine was busy. No mix was poor.

| Partner's style | Score | 178d49d | 4d6a645 |
|---|---|---|---|
| Fineliner | Margin | 0.298, 0.297, 0.294 | 0.296, 0.298, 0.289 |
| Fineliner | Style distance | 0.166, 0.159, 0.107 | 0.117, 0.107, 0.105 |
| Fineliner | Gray share | 0.008, 0.014, 0.007 | 0.013, 0.017, 0.014 |
| Brush | Margin | 0.322, 0.324, 0.323 | 0.326, 0.322, 0.324 |
| Brush | Style distance | 0.158, 0.146, 0.138 | 0.137, 0.155, 0.156 |
| Brush | Gray share | 0.014, 0.013, 0.014 | 0.013, 0.013, 0.016 |
| Hatch | Margin | 0.159, 0.157, 0.156 | 0.158, 0.156, 0.158 |
| Hatch | Style distance | 0.128, 0.144, 0.147 | 0.145, 0.143, 0.175 |
| Hatch | Gray share | 0.008, 0.008, 0.008 | 0.007, 0.007, 0.007 |
| All three | User CPU time of the whole simulation, s | 452, 430, 424 | 434, 438, 443 |

The fineliner's median style distance fell from 0.16 to 0.11, and its gray share rose from 0.008 to 0.014. Its training changed in
bugs/fineliner-dots.md; that change was not measured alone here. The other medians are within 0.01 of each other. The counts under the two pages'
limits, and the figures of 1dd2685, were not measured again. bugs/rule-lost-with-large-groups.md has the later cost for a color style of several hands.

## The fixes after b98bf908

`scenarios/peak.json` at 16 pixels on an idle 32-core machine, alternately. Every mix completed, none was marked poor, and every history verified.

| Commit | p99, s | Passing blends |
|---|---|---|
| b98bf908 | 1.00, 0.97, 0.90 | 295, 297, 298 |
| 2a6884cf | 0.95, 0.96, 0.94 | 295, 296, 296 |

The same peak with real photos at 256 pixels, on an otherwise idle 32-core machine, alternately. Again every mix completed, none was marked poor, and every history verified.

| Commit | p50, s | p99, s | Bound from the tasks' times, s |
|---|---|---|---|
| b98bf908 | 0.60, 0.59, 0.60 | 2.26, 2.15, 2.39 | 1.62, 1.72, 1.71 |
| 1b33ce64 | 0.64, 0.64, 0.63 | 2.61, 2.68, 2.68 | 1.92, 2.07, 2.04 |

So the median p99 rose by 18%. The bound rose as much, and 16 pixels are unchanged, which points to the requester's longer trainings of hatches, checks and grain. Of the peak's styles, only the marker and sometimes the pencil
had moved to the longer training. The marker [no longer takes it](bugs/marker-trained-as-grain.md).
