# An ambiguous style took the sides of the rest of its layout (review5-agent/01)

Found by an independent tester (a model). It is a regression of 1a1926a; see definition-swaps-sides.md.

**How it showed.** `trainA/main` had 600 photos, and `trainA/bob` had 70 sketches with gray washes. The shared style bob was imported with its sketches as photos,
without a problem or a warning. 178d49d had imported it correctly, and the upgrade exchanged its sides.

**Cause.** A style whose own pairs were undecided took the layout's sides. Changed sides were counted only over the layout, so a style with under half of its pairs could change entirely.

**Fix.** Only a style's own pairs supply its sides, and the whole layout can only refuse them. From 15 pairs, changed sides are also counted per style. The table is at `decideSides`.

**Not chosen.** Refusing an undecided style only from 64 pairs: a definition can join fewer pairs with those of another layout, and train on them.

**Cost.** An ambiguous style is refused even if it has the same sides as its layout, as before 1a1926a. A definition with 15 or more pairs that 178d49d swapped
is refused until the directories are named, where 1a1926a corrected it. Such a style's import hashes up to about 128 more pairs.

**Tests.** `TestAmbiguousDefinitionDoesNotTakeTheSidesOfItsLayout` and `TestChangedSidesOfOneStyleAreRefused`. The first replaces
`TestLayoutDecidesTheSidesOfAnAmbiguousDefinition`, which required the faulty rule. On the real programs, bob is now refused, both in a first import and after the upgrade.
