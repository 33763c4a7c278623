# The slowest features outside training

## Problem

The features had not been timed at full size. `scripts/time-features.sh` ran on 2 vCPUs of a loaded Zen 5, with the 372 test photos
of clothing-dataset-small. The worst gaps were the page's sliders at 256 pixels, and a restore.

## Drawing

A slider redraws 6 tiles from cached sketches, so it runs no network. Its time went to scalar loops in the blend and the
enlargement, and to `image/png`. The table has ms per photo on one core with three styles at 256 pixels, in three alternating runs.

| Request | Before | After |
|---|---|---|
| Other weights, 512 pixels | 27, 22, 29 | 4.4, 6.2, 6.4 |
| Other weights, 1,024 pixels | 52, 43, 53 | 9, 12, 13 |
| Other weights, SVG | 82, 76, 91 | 19, 23, 26 |
| A new photo | 64, 100, 93 | 58, 64, 72 |

The shares of the first row are estimated from its profiles:

| Change | ms before | After |
|---|---|---|
| The blend uses a vector logistic function, and one threshold per cell | 12 | 1.8 |
| The enlargement interpolates whole rows, between transpositions | 8 | 0.5 |
| PNG rows all use the filter Up, with a faster compressor. Files grow by 5%. | 6 | 1.3 |

Rounding changed up to 3 pixels in 100,000, by at most 2 levels. Drawing keeps the direct convolutions, which round less than
Winograd's. They are a third of a new photo's time.

## Others

- A restore synced three times per generator, in turn. With 32 concurrent writes, 10,000 mixes take 13 s instead of 52 s.
- Reducing an image integrated a source row again for each row of cells that it touches. The share of that work in the import of
  photos 400 pixels wide fell from 56% to about a third, with equal pixels.

## Left as they are

| Command | Time | Why |
|---|---|---|
| First start with 200,000 small pairs | 90 s, then 7 s | Once per data set; mostly the PNG decoder's allocations, and system calls |
| `verify`, 10,000 mixes | 20 s | A developer's tool |
| `admin audit`, 10,000 mixes | 12 s | One request per mix, 32 at a time |
| An agent's start with 10,000 mixes | 4.8 s | |
