# A partner's checks came out wrong, without a mark and with an error of 0 (K4)

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** A partner's checks of 12 pixels became blurred dots or diagonal stripes. Release 2f407166 drew them as badly, but marked 2 of 2 trainings. Commit b98bf908 marked
0 of 4, and `mix status` showed a held-out error of exactly 0.

**Causes.**

1. The spectrum of checks has two fundamentals. `SamplePlanes` gave each a hatch in its own plane, and a generator adds its planes. A sum of two hatches lacks the mixed frequencies, such as 2a + b,
   which have 13 to 35% of the variance of checks and up to 56% of that of dots.
2. No test of the verdict measured a pattern's shape. The release's marks came from a direction that happened to fade, or from a template that happened to pass its limit. I suspected the two exemptions of
   the template search, but without them wrong checks have only 0.5 to 0.97 of the limit, and a good hatch 0.88.
3. The error was the inner product of two sketches' residuals, limited to 0 from below. A wide pattern has one phase per crop, so that estimate varied between 0 and 0.25 for the same quality.

**Fix.**

- `FindLattice` puts such a pattern into one fixed plane. The deposit gives the amplitudes, and a thresholded sum of the two fundamentals the phases. The head's tone channels decide between
  dark and light marks. The deposit's format is the same, so a deposit of 2f407166 gains too.
- A periodic style's spectrum comes from 4 sketches per photo instead of 2. With 2, one training in 7 gave one direction of checks half the variance of the other.
- The owner's verdict averages the periods of the teacher's and the partner's sketches, and compares them at their best offset.
- The error of a style with random strokes uses 8 sketches per crop, and is at least its own standard error. Checks now have 0.04 to 0.10.

Style distances at 256 pixels are in thousandths, from one deposit each. The last row is the share of the teacher's mean period that the partner's does not explain.

| | Checks of 12; 8 pixels | Diamonds | Dots; small dots | Halftone | White dots | Dots on gray | Crosses | Triangles |
|---|---|---|---|---|---|---|---|---|
| Two hatches | 342; 188 | 236 | 216; 160 | 156 | 261 | 273 | 244 | 251 |
| **One lattice** | 100; 68 | 61 | 143; 46 | 112 | 58 | 132 | 184 | 253 |
| Unexplained, before and after | 0.52, 0.03; 0.07, 0.01 | 0.17, 0.03 | 0.08, 0; 0.04, 0 | 0.04, 0 | 0.46, 0.03 | 0.39, 0.02 | 0.22, 0.22 | 0.43, 0.62 |

Crosses and triangles stay wrong, and are marked. Six new patterns on other photos were trained after the rule was fixed: fine checks, a checked yoke, fine diamonds, white dots, dashes, and dots among seams. The first five were drawn and
not marked, the dashes slightly slanted. The sixth lost its dots in the teacher, and was marked. A new seed of the tester's checks still failed in that run, which led to the 4 sketches and to a looser rule for the second fundamental.

**Cost.** A periodic style's deposit takes 64 more sketches by the teacher, about 0.6 CPU-seconds, and its verdict 24. A requester embeds 6 more sketches per crop of a new style with random strokes, and 3 photos for a lattice.
In three simultaneous runs on a loaded host, new checks took 114 to 135 ms instead of 91 to 107, a hatch 101 to 128 instead of 91 to 113, and a fineliner the same 60.

**Failed attempts.** Training the lattice's plane made dots lopsided, at the same mean distance. Three rounds of error reduction for the phases gained nothing, and made crosses worse. Clipping the ripples
doubled the distance of fine checks.

Through real agents, partners drew checks, diamonds and dots rightly at 256 pixels, and checks and dots at 128.

**Open.** At 128 pixels, diamonds with a period of 6 pixels still became a blurred gingham, without a mark.
A requester of 2f407166 still draws checks wrongly. If their owner has upgraded, they are not marked, because the owner judges its own release's generator.

**Tests.** `TestPartnerGeneratorHoldsChecksInOnePlane`, `TestLatticeHasTheShapeAndSignOfItsPattern`, `TestBothDirectionsOfChecksGetTheSameVariance`, `TestPatternOfAnotherShapeIsVisible` and
`TestHeldOutErrorOfAWidePatternDoesNotDependOnItsPhase`. `TestLatticeOfCrossesKeepsItsShape` is an expected failure.
