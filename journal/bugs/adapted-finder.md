# One studio's sketches ruined its garment finder (files/03 = files/13)

Found by an independent tester (a model), and by an acceptance run.

**How it showed.** With front and back views on each page, or a faint line on the lit side, every style of the studio and every mix
that it requested drew broken garments. The mixes were `complete` and not poor.

**Cause.** If the masks and the sketches' hulls disagreed, the finder was trained on the hulls, and kept if it then agreed better.
That test cannot tell a wrong mask from a wrong hull. The verdict used the same finder, and other styles inherited it.

**Fix.** The adaptation is removed: no real photos were ever shown to gain from it. The finder is now a constant, so the verdict
no longer depends on anything that the sketches trained. A stored finder is recognized as adapted by comparing it with the public one.
Such a one-time training or checkpoint is refused and runs again. Such a generator keeps its pixels; the scrub at each start marks its
mix poor and deletes its warm starts.

**Tests.** `TestSketchesDoNotChangeTheFinder`, which replaces `TestFinderAdaptsToWhatTheStudioDraws`;
`TestCheckpointWithAnAdaptedFinderIsIgnored`; `TestStoredBaseAndGeneratorWithAnAdaptedFinderAreDetected`;
`TestStoredGeneratorWithAnAdaptedFinderIsMarkedPoorAtStart`.

**Cost.** A studio cannot teach the finder to ignore a second garment in its photos. A requester cannot see that a partner's
finder was adapted, so only the mixes that the affected studio requested are marked.
