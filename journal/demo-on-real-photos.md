# A demo that draws real photos

## Problem

`demo --serve` trained the 16-pixel model, so a dropped photo became a blob. It should draw real photos within a minute of its start
on 8 cores, and the binary should hold no photos and no trained styles.

## Options

All times are single runs on 8 vCPUs of a Xeon that other jobs shared, at load averages of 70 to 170.

| Option | Ready after | Result |
|---|---|---|
| Real photos, 210 freehand pairs per style | Not built: a one-time training takes minutes, and needs a download | |
| Stored teachers in the binary | Not built: the demo would train nothing, and every change of a format would outdate them | |
| 64 procedural color photos, aligned sketches, the product's step counts | 61 s | Recognizable sketches of 9 real photos in all three styles |
| **The same with 1,000 teacher steps instead of 1,920, and half of the deposit's** | 40 s | About the same by eye (model-labelled); no mix is marked poor |

A one-time training of 64 pairs took 43 CPU-seconds: 22 for the teacher's steps, 11 for the deposit and the rest for samples and the
verdict. The first 33 are serial, so more slots do not help.

The procedural photos suffice because a teacher sees a photo only after the public finder has removed its backdrop, and the three
styles are local functions of the outline, the edges and the shading.

## What failed

- Separate photos for each studio cost 0.27 CPU-seconds per pair, or 52 in all. The studios now share 64 photos, at 23 in all.
- The fineliner fills a finely checked shirt with ink. Checks and wrinkles in the procedural photos did not fix that.
