# From a join or a deleted pair to the first mix

## Problem

A studio with 2 slots waited 104 s for its first mix, and 179 s or more after deleting a pair that its training had read. This entry covers all of that path except
the training's arithmetic. `scripts/make-onboarding-archive.py` makes the data set: 15 styles, 20,000 pairs and 8.5 GB, in the page cache.

## Where the time goes

Seconds on a Zen 3 with 32 vCPUs and AVX2. The three runs of 2f407166 and of 60d0f25b ran at the same time, and 09d6f8be ran beside one run with 12 workers.
The teacher of 60d0f25b had half of the former steps, and they have since been restored; see [the final code](#the-final-code).

| Phase | 2f407166 | 09d6f8be | 60d0f25b | Limit |
|---|---|---|---|---|
| Join, listing and hashing | 1.7 to 2.0 | 2.9 | 2.1 to 2.3 | 0.15 |
| Decoding 256 pairs | | 7.4 | 4.4 to 4.6 | 0.2 |
| The scan that assigns them, and the import | | 0.9 | 0.8 to 0.9 | 0 |
| One-time training, with the deposit's | | 94.1 | 38.7 to 39.2 | 4.2 |
| Upload and mix | | 0.3 | 0.3 | 0.1 |
| **First mix** | 101.7, 103.5, 104.0 | 105.7 | 46.5, 46.6, 47.0 | 4.7 |
| With 12 workers of 1 slot; 3 of 4 | | 103.9 | 61.5; 44.7 | |
| A partner's mix after deleting an unread pair | 1.0, 1.1, 1.7 | 2.0 | 2.3, 2.6, 3.0 | |
| The same for a read pair | 179; two were stopped unfinished after 410 s in all | Not imported after 65 s | 40.8, 41.9, 46.3 | 4.3 |

The limits are computed. Hashing is 8.5 GB on all cores at 2 GB/s each. Decoding counts only the SHA-256 of 0.75 GB of pixels and files on 2 slots. The training is that
commit's teacher, 4.1 s at 105 billion multiply-adds per second, at this processor's 51 on 2 slots. It omits the deposit and every image filter.

The training is 83% of the wait. It used 1.6 of the 2 slots, and other styles' imports took half of the rest. After a deletion, 2.6 to 8.4 s precede it: the next scan, one
decoding, a second scan and the import from the cache. An unread pair costs no training, and its time is the wait for the next scan.

With workers, all ran on the one host. With 12, it was full, and the same training took 92 CPU-seconds instead of 63, so that row shows the contention and not
separate machines. Its decoding took 1.9 s. The deletion was not timed with workers, because those runs reached their timeouts.

## The final code

cbb68f0c alternated with 2f407166 on a Zen 3. All twelve partners trained first, and each timed join then waited for its turn. A run without workers ran beside one with them,
and the deletions overlapped the release's next runs. The release's runs, and those with workers, ended at the first mix.

| Seconds | 2f407166 | cbb68f0c |
|---|---|---|
| First mix | 104.6, 107.3, 103.6 | 65.3, 67.2, 64.4 |
| With 3 workers of 4 slots | 107.1, 105.6, 100.7 | 50.7, 52.5, 50.4 |
| A partner's mix after deleting an unread pair | | 0.7, 2.1, 0.8 |
| The same for a read pair | | 58.4, 58.0, 49.6 |

The first mix takes 19 s longer than on 60d0f25b, with the restored steps and pairs. The limit was not counted again: twice the steps double the teacher's 4.1 s, which gives about 9 s.

## What each change gains

CPU-seconds on a shared Zen 5.

| Change | Before | After |
|---|---|---|
| [Precedence for the awaited style's import](bugs/awaited-import-has-no-precedence.md), from the deletion to the import, in seconds | Over 65 | 2.6 to 8.4 |
| Pooled buffers, and no sort for white paper or a sheet's edges: 256 pairs, with equal pixels and digests in two styles | 13.3; 4.5 GB allocated | 8.5; 1.1 GB |
| The agent from its start to its first import, with the hashing | 37.8 | 23.9 |
| A pool of weak pointers instead of `sync.Pool`: peak MiB after three imports, against 290 without a pool | 368 | 301 |
| No gob for a local import, a reused zlib window and fewer collections: fingerprints of 200,000 pairs of 16 pixels | 127 | 21.5 |
| The same agent from its start until it is idle. Single runs, at different loads. | 367; peak 1.3 GiB | 137; peak 1.7 GiB |

In that agent, collections were 57% of the CPU time, because the heap could grow by only 15% and was full of pointers. It now grows by half of the memory with pointers, which
changes nothing at 20,000 pairs. Renaming a directory of 1,000 of those pairs kept the deposit. A moved file is hashed again, and then takes the fingerprint of its bytes.

Each scan was followed by a pause of ten times its duration, so a deletion soon after another change was noticed after up to 7.8 s, and later than by 2f407166, whose scans are
shorter. The first 15 s of such pauses are now skipped. In one later run on the loaded Zen 5, the two deletions were noticed after 1.4 and 0.9 s. That run had three quarters
of the teacher's steps, and took 55 s to the first mix and 51 s after the deletion.

A studio of 100 A4 pairs on 1 slot has not regressed: its first mix took 53 CPU-seconds with 2f407166, 42 with 09d6f8be and 33 with 03743e00, at the same time.

## Not kept

- Prefix sums in the reduction's rows gained nothing measurable.
- Hashing only the sample before the first training would record the other pairs by the middles of their files, which [must not identify a file](checked-pairs.md).
- Leasing a training's per-pair stages would send 0.75 MB for 12 ms of work.

## What stands in the way

- One training stays on one machine, so workers of one slot shorten only the decoding.
- A training goes to any worker with a free training slot, not to the largest, and an awaited one does not preempt another on a worker.
- The decoding starts after all hashing. From a share at 100 MB/s, this archive would wait 85 s.
- A scan costs 0.7 CPU-seconds at 20,000 pairs and 7 at 200,000, of which `stat` is a fifth. It runs at least every 30 s.
- A 12-megapixel pair takes 0.19 s, without vector instructions. They are half of the decoding.
