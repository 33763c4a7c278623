# Importing only what training reads

## Problem

An archive of 15 shared styles and 20,000 pairs, 2,000 of them 12-megapixel photos with A4 scans, took release 88e3997 18 minutes to its first mix on
2 slots. Nearly all of those 1,981 CPU-seconds were decoding. Training then read 816 pairs of the first style and 176 of each other. Every pair
was in its style's revision, so each deletion repeated a training, and one in the first style repeated all 15.

The figures below are from 32 shared vCPUs of an Emerald Rapids Xeon at load averages of 60 to 200, so CPU times are more reliable than wall
times. `docs/performance.md` has the current ones.

## Do more pairs improve a style?

Teachers at 256 pixels, in fineliner, hatch and brush, from 530 real photos with generated freehand sketches. The 816 pairs include mirrored
copies. Each was scored on 121 other photos. A lower style distance is better, and its standard error is about 0.003 to 0.004.

| Pairs | Steps | Runs | Style distance | Line margin | Pixel error | CPU-seconds |
|---|---|---|---|---|---|---|
| 176 | 4,860 | 9 | 0.080 | 0.263 | 0.365 | 149 |
| **256** | 6,960 | 24 | 0.078 | 0.263 | 0.361 | 183 |
| 256 | 9,000 | 11 | 0.076 | 0.264 | 0.363 | 214 |
| 352 | 9,000 | 20 | 0.073 | 0.263 | 0.359 | 220 |
| 816, as in the release | 9,000 | 24 | 0.070 | 0.263 | 0.358 | 265 |

With three seeds this looked flat, which was wrong: from scratch, 816 pairs are a tenth better in style distance, nearly all in fineliner. A style with a
parent reads 176 in any case. So a refinement in idle time was built: an update with a larger sample. It took 0.079 to 0.066, but the control showed that the
pairs were not the cause. Each row has 9 paired runs:

| Teacher of 256 pairs | Before | After an update with the same pairs | After one with 432 |
|---|---|---|---|
| From scratch | 0.079 | 0.063 | 0.061 |
| From a parent | 0.083 | 0.065 | 0.069 |

The refinement was dropped: it would outdate each style's mixes, and let 70% more deletions repeat a training. **Open:** a second stage with a new critic and
optimizer gains more than any number of pairs, for 30 CPU-seconds. The gray models' 2,048 is the limit that their training already had.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| Which pairs? | The lowest content IDs, which need one read of 32 KB per file | The lowest pair IDs need every byte. Evenly spaced paths change with each addition. One size per role, 816 or 176, would change the revision whenever the sharing does. |
| What is a revision? | The sample, and the style's pairs that any revision has had | The sample alone makes a displaced pair look deleted, and an upgraded home lose its trainings. All pairs, with a second revision for the sample, marks mixes as outdated although nothing was learned. |
| How is an old revision confirmed? | By hashing its files. Its bases serve at once, and the sample is decoded afterwards. | Decoding the samples first took 170 s for 15 styles. Paths and content IDs alone miss an edit of an uncompressed file. |
| What is an undecoded pair of a shared style? | Waiting and **deferred**: judged as a first pair whenever it is decoded | Assigned but unchecked: a move would make it a known sketch, so an error in any rule would leak. |
| Which additions are deferred? | Those in a studio without a less shared or held sketch | All: the rules for file names and directories expire, and the owner would not see a hold. |
| When are the other pairs decoded? | Never if every style is shared with all, and otherwise in idle slots, without keeping pixels | Only the private ones: a style that is made private takes its waiting pairs, so withdrawing and sharing it again would release an unjudged copy of a private sketch. |
| What does a deletion withdraw? | A style's deposits, if a revision had the pair's content ID or the home is stale | |
| Which base is a parent? | The one with the fewest sources | The largest, as before: samples are equal, so children would chain, and a deletion would reach more styles. |

A training that is less than half done restarts if a parent appears. Named styles are private until the owner shares them, seconds after the first scan.

## Each change's gain

| Change | Gain |
|---|---|
| The sample, then of 352 pairs | First mix from 1,084 s to 161 s, and from 1,981 to 301 CPU-seconds |
| [Faster decoding](image-import.md#speed), and 256 pairs | A style's import from 27 to 11 CPU-seconds; the first mix to 127 s |
| A compressed cache | 262 to 80 KB per pair. Deflate alone gave 112 KB. |
| Compressed bases | 36 to 15 MB each |
| Bases in files, and a limit on the heap's growth | Peak memory from over 2,200 MB to 1,029 MB, measured together. 15 bases would take 260 MB more. |
| A memory limit that returns the heap's gaps | With three workers, 1,073 to 980 MB, in single runs |
| The first training stays in the agent, unless a worker has more slots | None that was measurable: 161 and 157 s |
| Hashing before decoding | Three styles of 600 pairs without caches were ready after about 1 s. The upgraded archive was timed only before this change. |

Wrong guess: the import would dominate afterwards. It is a fifth of the work, and 6 to 10 s of the way to the first mix.

## Limits

- The first mix misses a tenth of the release's time, which is 110 s here. Its roofline is one training from scratch: 120 to 170 CPU-seconds of dependent
  steps, of which two threads share only a part. [Workers](onboarding-on-workers.md) cannot shorten that; fewer steps or a public parent would.
- All styles take about 950 CPU-seconds, so 2 slots need at least 475 s. With workers, the 14 children still follow their parent. 12 one-slot workers spend
  159 of their 254 s waiting for it, so they give an estimated 3 times the laptop alone (1,469 CPU-seconds of tasks on 2 slots), and not 4.
- With workers, the agent holds two trainings of its own and the pairs and results of two others. It exceeded 1 GB by up to 13% until
  [the tapes were shared](onboarding-on-workers.md#tapes).
- One pair in 78 of this archive is in the first style's sample, and all 15 styles have learned from it.
- A revision of an earlier release, or after an external trainer or a split, keeps all its pairs. Deleting any of them trains the style again.
- A style's committed digest covers the pairs that have been admitted, as far as they have been decoded. A new home cannot always reproduce that
  for a style above the sample's size, and then waits for the owner to repeat `studio share`.
- In a studio that shares everything with all, an undecoded pair was held in another style only by its file name. A studio with several styles now
  [fingerprints every pair in idle time](bugs/deleted-spare-pair-in-another-style.md).
- I first accepted the same for a style that had just been narrowed, because it lasts only until the fingerprints. A test on real processes then withdrew a style with the
  agent off, and converted its pairs into a shared one: 16 of 40 were deposited. A less shared sketch that disappears undecoded now holds all new drawings of
  wider styles for 7 days. Fingerprinting every pair would cost about 450 CPU-seconds, and leave that window open during a pause.
- `studio style split` still holds the pixels of all pairs.
