# Importing only what training reads

## Problem

An archive of 15 shared styles and 20,000 pairs, 2,000 of them 12-megapixel photos with A4 scans, took release 88e3997 18 minutes to its first mix on
2 slots. Of those 1,981 CPU-seconds, over 1,700 were decoding. Training then read 816 pairs of the first style and 176 of each other. Every pair
was in its style's revision, so each deletion repeated a training, and one in the first style repeated all 15.

The figures below are from 32 shared vCPUs of an Emerald Rapids Xeon at load averages of 60 to 200, so CPU times are more reliable than wall
times. `docs/performance.md` has the current ones.

## Do more pairs improve a style?

Teachers at 256 pixels, in fineliner, hatch and brush, from 530 real photos with generated freehand sketches. The 816 pairs include mirrored
copies. Each was scored on 121 other photos. A lower style distance is better, and its standard error is about 0.003 to 0.004.

@TABLE@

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
| A compressed cache | 262 to 76 KB per pair. Deflate alone gave 112 KB. |
| Compressed bases | 36 to 15 MB each |
| Bases in files, and a limit on the heap's growth | Peak memory from over 2,260 MB to 1,029 MB. Measured together: the bases were 335 MB of it, and the heap no longer doubles. |
| Hashing before decoding | @UPGRADE@ |

Wrong guess: the import would dominate afterwards. It is a sixth of the work, and 6 to 10 s of the way to the first mix.

## Limits

- The roofline of the first mix is one style's import and its training from scratch, and that of all styles is 14 further trainings.
  [Workers](onboarding-on-workers.md) divide the second, but hardly the first.
- One pair in 78 of this archive is in the first style's sample, and all 15 styles have learned from it.
- A revision of an earlier release, or after an external trainer or a split, keeps all its pairs. Deleting any of them trains the style again.
- A style's committed digest covers the pairs that have been admitted, as far as they have been decoded. A new home cannot always reproduce that
  for a style above the sample's size, and then waits for the owner to repeat `studio share`.
- In a studio that shares everything with all, an undecoded pair is known only by its content ID. If it is deleted, saved again and put into another
  style, it is not held. After the owner narrows a style, the same is true until its sketches are fingerprinted, and uploads of wider styles wait for that.
- `studio style split` still holds the pixels of all pairs.
