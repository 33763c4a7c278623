# The sample photos of a pix2pix layout could be missing while an import was pending

Found by a model that reviewed the earlier fixes.

- **Cause.** The sample decided the sides from its own few pairs, which can be ambiguous although the style is not.
- **Fix.** A result of `SelectSample` takes the sides from its whole style.
- **Test.** `TestSampleHasTheSidesOfItsStyle`.
- **Cost.** Such a sample reads up to 15 pairs to decide the sides.
