# Naming the sides emptied the styles of definitions, and could share private pairs (designer4/05)

Found by an independent tester (a model). A developer (a model) found the leaks while following the advice on the real binaries.

**How it showed.** The agent advised renaming `trainA` and `trainB`, and the docs said that this keeps every style. The lines of `style add` still named `trainA`,
so those styles had no pairs. Correcting the lines brought them back, except in three cases:

- After a rename before the first start of the new release, all pairs were recorded as those of one definition, even a shared one.
- With a private style inside a shared one, correcting the shared line first gave it the private pairs, if they were cut in two or recorded as above.
- A style in its own directory became private if its swapped sides were renamed before that start.

**Cause.** The advice omitted the lines. The first record of the pairs' styles went by path, and compared content only for a style about to lose its sharing, in one order
of the sides. An unmatched line `trainA/season/client` did not count as being inside `photos/season`.

**Fix.** The problem and the docs name the lines. The first record identifies renamed pairs by content, in either order. A pair that it cannot identify belongs to no definition if
several have an unmatched line. An unmatched line in a pix2pix directory also protects the same path below `photos` and `sketches`.

**Not chosen.** Letting the old line match below `photos`. A line can also be relative to that directory, so `A/spring` would capture `photos/spring` once `photos/A` was gone.

**Cost.** If an imported path is missing at the first start, the files at new paths are hashed once. Cut files can need a release.

**Tests.** `TestNamingTheSidesAndCorrectingTheLinesKeepsEveryStyle`, `TestNamingSwappedSidesBeforeAnUpgradeKeepsTheSharing`.
