# A definition across two layouts took real sketches as training photos (clients5/04)

Found by an independent tester (a model). Release 178d49d has it too.

**How it showed.** A definition had 100 pairs of a pix2pix layout with the sketches in `trainA`, and 30 of `photos/` and `sketches/`. The 100 were imported
with their sides exchanged, without a problem or a warning, and a partner completed a mix with the style.

**Cause.** A style had one flag for unnamed sides, that of its last pair's layout, and one guess for all its pairs. The check against earlier imports also counted per style,
so a small definition whose pairs were mostly corrected stayed refused.

**Fix.** Each pair keeps its layout. All pairs of that layout decide its sides, including held ones and those of other styles, and a refusal removes only that
layout's pairs from a style. Changed sides are counted over the layout, until 128 imported pairs have been compared in the order of their paths' hashes.
A style's fingerprint covers the layout, so a change that settles the sides imports the style again.

layout-swaps-ambiguous-style.md and private-style-stops-shared-style.md have since changed this rule, and the upgrade below.

**Not chosen.** The layout alone: a subdirectory in the opposite order, which its definition read correctly before, would then be swapped. Such pairs are refused.

**Upgrade.** On the real programs, 178d49d imported and shared that style. With a third or half of the layout in it, the upgraded agent gave it the revision of the correct sides,
emitted `style_changed`, and marked the partner's mix as outdated. With most of the layout in it, the layout's pairs are refused in every style until its directories are renamed,
because the earlier imports contradict the guess. At about half, the compared pairs decide between the two. What was uploaded is not recalled.

**Cost.** A change in a layout without named sides imports all its styles again, from the cache. Each import decodes up to 15 more pairs and hashes about 128, or all of a new layout.
Definitions whose layout is ambiguous as a whole now wait for the rename.

**Tests.** `source_layout_test.go` in `internal/dataset`, and `TestCorrectingAllPairsOfASmallDefinitionKeepsItsSides`.
