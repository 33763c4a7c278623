# A partner's staggered dots became blots

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** From a deposit of 2f407166, polka dots in staggered rows became blots inside a broken outline, in 3 of 3 mixes. A requester of 2f407166 drew diamonds. Both were marked `poor`.

**Cause.** `recoverPhases` cut its candidates from the sum of two waves. A hexagonal lattice has three equally strong ones, so no candidate had round dots, and some harmonics got the wrong sign.

**Fix.** It also tries a third wave, of the sum or the difference of the fundamentals, and still keeps the candidate with the nearest amplitudes. That is 30 transforms of a plane instead of 10.
On exact patterns with radii from 1.5 to 4 pixels, the plane explains 0.91 to 0.95 of the variance instead of 0.67 to 0.89. Through real agents, the relative error of the tone inside the garment fell from 0.95 to 0.12,
against 0.29 with 2f407166. With a new deposit it is 0.12 against 0.13. Diamonds and white dots on a square grid look the same as before.

**Open (K4).** At 128 pixels, a partner drew dots with a period of 8 pixels as dashes, and was marked, as with 2f407166. The teacher's three waves are rounded separately, and then form no lattice. Moving the third
onto the sum of the others gave round dots in 1 of 2 trainings, and was not taken.

**Test.** The staggered dots of `TestLatticeHasTheShapeAndSignOfItsPattern`.
