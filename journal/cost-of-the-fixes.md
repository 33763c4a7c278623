# What the fixes since 178d49d cost

The two commits ran alternately, three times each, on an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC.

| Measurement | 178d49d | With the fixes | Commit |
|---|---|---|---|
| p99 of `scenarios/peak.json` at 16 pixels, s | 6.43, 6.63, 5.91 | 6.71, 6.22, 5.81 | fc5899c |
| Passing blends of 300 in those runs | 289, 289, 288 | 287, 288, 291 | fc5899c |
| The same p99, in a later series | 6.76, 6.25, 6.41 | 6.63, 6.75, 6.88 | 5080488 |
| Passing blends of 300 in those runs | 289, 289, 292 | 287, 287, 288 | 5080488 |
| Uploads per second of 1 KB, with the flags in docs/performance.md | 45,483, 57,291, 59,236 | 53,089, 56,265, 56,204 | 7eb0898 |
| Wall time of that benchmark, with its setup and the removal of its 1,000 studios, s | 28.7, 24.6, 24.1 | 34.9, 32.0, 32.1 | 7eb0898 |
| Uploads per second of 1 KB, in a later series | 41,060, 55,937, 60,189 | 53,898, 56,545, 56,062 | 4d6a645 |
| Of 16 KB | 14,046, 18,156, 18,061 | 17,854, 16,683, 16,747 | 4d6a645 |
| Of 390 KB | 642, 396, 831 | 673, 808, 821 | 4d6a645 |

The throughput and the first peak series are within the spread of 178d49d. Its first run of the later throughput series had a
contended host; against its other two, the median at 16 KB is 7% lower. In the later peak series, the median p99 is 5% higher and about
two fewer blends pass, which three runs do not separate from the noise. So the figures in the docs stand.
Most of the benchmark's further 8 s
come after its load, when it removes its studios and the nodes stop. We did not look for the cause. Larger images were not measured. Each
`bug-*.md` has the costs of its own fix.
