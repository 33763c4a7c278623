# Well-drawn fills were marked poor

Seen by an independent tester (a model).

**Cause.** The verdict's interior included the tips of armpits, which a generator rounds.

**Fix.** The photo's mask also limits the interior. See [verdict.md](../verdict.md#armpits).

**Cost.** A mark on narrow parts, such as the hem of trousers, counts less. Stored verdicts stay until the next training.

**Test.** `TestRoundedTipOfASlitIsNoLostMark`.
