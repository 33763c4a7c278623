# Finding the outline

## Problem

The first mask was a fixed ramp on the contrast with the border. A print, a lighting gradient or a dim garment moved its
edge by a large fraction of a pixel, and a line is about one pixel wide. baseline.md traces most of the blend error to ink
beside the outline.

## Choice

A residual network of 9 convolutions and 16 channels regresses the signed distance from the outline (`internal/gan/outline`).
It is trained once, on random polygons under random prints, lighting, clutter and noise, and its weights are embedded. The
training scenes share no code with the test bed, but were written with knowledge of its garments and cameras.

Mean absolute error in pixels, within 1.5 pixels of the true outline of the test bed's garments:

| Training | Plain | Varied | Cluttered |
|---|---|---|---|
| 30,000 steps | 0.049 | 0.074 | 0.133 |
| 250,000 steps, 40% of scenes area-sampled | 0.044 | 0.068 | 0.127 |
| Also smaller garments, stronger prints, striped backdrops and shadows (kept) | 0.046 | 0.067 | 0.121 |

The detector was not ablated by itself, since the generator that uses it replaced the old one in the same step.

It is most of the cost of drawing, 0.44 s for 10,000 photos on one thread. Training pays it once per photo: an agent keeps
the geometry of at most 1,024 distinct pairs. A wider network was not tried, because drawing would slow by the same factor.

The weights are not in the model's digest, which covers only what the coordinator stores. A test pins their checksum.
