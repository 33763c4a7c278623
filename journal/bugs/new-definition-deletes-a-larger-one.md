# `style add` deleted a larger private definition, whose later pairs were shared

review5-sides/01, found by an independent tester (a model). It is a regression of fb222ee, and no release had it.

- **Symptom.** A private style was `photos/client`, with some of its sketches outside `sketches/client`. `style add other sketches/client` deleted its definition, and pairs that were added later entered the shared default style.
- **Cause.** Two directories counted as equal if one pair linked them.
- **Fix.** A line is taken only if the new definition contains all its pairs.
- **Cost.** Otherwise both lines stay, and the pairs that they share conflict until one is changed.
- **Test.** `TestNewDefinitionLeavesAnOtherSideLineWithMorePairs`.
