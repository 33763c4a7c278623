# The designer's page

The page must make a slider feel immediate, stay usable with 10,000 mixes, and show other studios' text safely, with no build
step. Timings are from `performance.now()` in headless Chromium on loopback, on an AMD EPYC Zen 5 (32 vCPUs) at a load average
of about 20.

## Sliders

Each movement needs new sketches. With six JPEG photos of 12 megapixels (1.4 MB each):

| Option | Time per movement | Verdict |
|---|---|---|
| Send the originals each time | 497, 568 and 641 ms | Too slow: nearly all of it is transfer and decoding |
| Send each original once, and then the reduced photo that the agent returned | Median 10 ms, maximum 17 ms of 41 | Chosen. The first drawing took 1.6 s. |
| Reduce on a canvas | Not built | The agent's padding, orientation and transparency rules would exist twice, and the page would disagree with `draw` |
| Run the generator in the browser | Not built | A second implementation of each model, and none for external models |

The browser test requires that a sketch of the reduced photo equals, byte for byte, the agent's sketch of the original.
Movements during a request collapse into one further request.

## 10,000 mixes

| Request | Time, 5 runs | JSON |
|---|---|---|
| The whole list, to filter in the browser | 190 to 263 ms | 3.7 MB |
| One page of 25 | 3 to 6 ms | 10 KB |
| A filter that matches nothing, which scans every record | 24 to 40 ms | |

The agent filters and pages. The scan is fast enough, so there is no text index.

## Polling instead of `WatchMixes`

A browser allows six HTTP/1.1 connections per host over all its tabs, so one stream per tab would freeze the seventh tab. A stream
of all mixes also begins with all 10,000. The page polls the open mix every 250 ms while it runs, and nothing while it is hidden.
That needs no reconnection logic after a restart or a sleep. The price is that a preview which lasts under 250 ms may not be shown.

## Signing in

An account is a name and a random token, the same as for the commands. A password would need a second credential store and a rate
limit. A cookie would reach every other port of the host, so the token is in `localStorage` and travels in a header.
The first default was a free port at each start, which would have broken the bookmark and the stored token at every restart. The
agent then reused its previous port, which gave the token to any local user who listened there first. [leakage.md](leakage.md) has the fix.

## What screenshots changed

| Seen | Change |
|---|---|
| Six empty tiles repeated one sentence during the rounds | Each shows its photo, faded, under one sentence |
| The list showed 25% for a studio that had been left out | It shows the actual shares |
| Sliders read 24%, 24% and 53% | Rounding by the largest remainder |
| The list said "Learning" beside a mix that said "Waiting" | A change of state refreshes every view |
## Convolutional generators and kept photos

The reduced photo of the first design loses the photo's aspect ratio and vanished with a reload. The agent now keeps each original
in the account's workspace, and the page names it by ID. One photo at 256 pixels with three styles, enlarged to 384, at a load average
of about 60:

| Kept between two movements | Time per photo |
|---|---|
| The decoded photo only | 107 ms |
| Each style's pure sketch only, with a 400-pixel PNG sent each time | 59 ms |
| Both (chosen) | 35 ms, of which the blend is about 20 and enlarging and encoding are about 10 |

The page asks for the six visible photos first, which the agent draws in parallel. In the browser a movement took a median of 119 ms
of 41, at a load average of 68 and before sent photos were cached too.

A download is drawn anew from the sliders at the time of the click. Saving what the tiles held had given 4 of 20 sketches, and
would tie the download's size to the tiles'.

An upload was base64 in JSON under a timeout of 45 s. It is now a plain body whose timeout restarts with each progress event.
Through a 10 Mbit/s proxy, a 72 MB TIFF was drawn after 62 s, and a small photo added after it within 0.5 s.

## Enlarging a sketch

Cubic interpolation alone blurs every stroke, and a threshold would destroy washes and pencil. Each edge is instead made steeper
between the least and the most ink around it. The SVG traces the same image at fixed tones. With two tones, a screenshot showed that
light hatching had vanished, so there are three.

## Approving

Ignoring the second click of a double click does not help when a new row moves under the pointer before the first. So approval has a
dialog that names the mix, the dialog ignores a second click, and the list adds and removes no row while the pointer is over it.
A form carries a hash of the consent that it was filled from, and the agent refuses it once that has changed.
