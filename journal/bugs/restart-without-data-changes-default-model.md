# A restart without the data directory changed the default model of partners' mixes (review5-agent/04)

Found by an independent tester (a model). 178d49d has it too.

**How it showed.** An agent with files of 16 pixels started while its volume was not mounted. A partner with files of 40 pixels then got a mix of `sketch32-v2`
instead of `sketch16-v2`.

**Cause.** Only a scan that finds pairs measures a style. Without one, the agent replaced the published image size with 0, which limits no model.

**Fix.** The agent publishes the last known size of a style that it has not measured. For an earlier process, it takes that from its own entry at the coordinator.
This also covers an empty mount point.

**Not chosen.** Storing the size in the style's history. An upgraded agent and a new home would lack it.

**Cost.** At most one more successful `ListPartners` call per process, if a style has no size.

**Limit.** The coordinator has no entry for a private style. One that is shared only after such a restart has no size until its files return. This is the known issue
unmeasured-style, with the expected failure `TestKnownBugStyleThatIsSharedAfterARestartWithoutDataHasNoImageSize`.

**Test.** `TestProfileKeepsTheImageSizesAfterARestartWithoutData`.
