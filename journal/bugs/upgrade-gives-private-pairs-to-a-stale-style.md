# An upgrade gave a private definition's renamed pairs to the shared style that last imported them (review5-files/01)

Found by an independent tester (a model). A regression of e14f12d.

**How it showed.** Under 178d49d, `style add client trainA/client` ran during a pause. The owner then named the sides and upgraded. The shared default style had
all 180 pairs, `client` had none, and a partner's mix learned from them.

**Cause.** The first record of the pairs' styles gives a renamed pair to the style whose history has it. That history can predate a definition.

**Fix.** The record also looks for the longest line that contains the pair's earlier or present path, with the sides named. That line's style gets the pair if it has an
unmatched line, or is shared less widely than the importer. If it is shared more widely, or several styles qualify, the pair counts as being in two definitions.

**Cost.** In that last case, a shared style needs `studio style release` for the pair.

**Tests.** `TestUpgradeGivesNoRenamedPairToAStyleWhoseHistoryPredatesADefinition`, `TestUpgradeHoldsAPairThatLeftADefinitionBeforeItsImport`.
`TestUpgradeKeepsThePairsOfACorrectedLineInsideAnUnmatchedOne` guards against holding too much.
