# An origin that no scan had stored counted as another definition

review8/02, found by an independent tester (a model). It is a regression of 705d9b7.

- **Symptom.** `style add` took a line of a file that was written after the last scan. `style remove` gave it to `unlisted-1`.
- **Cause.** `DefineNewStyle` recorded the origin without its definition, so the next scan invalidated it as new.
- **Fix.** `DefineNewStyle` first stores the definitions of its own scan, with `storeScannedDefinitions`.
- **Cost.** Up to two more writes, if the definitions have changed since the last scan.
- **Test.** `TestRemovedStyleReturnsALineTakenFromAnUnscannedDefinition`.
- **Open: unscanned-first-definition.** If no scan has ever found a named style, the studio has no membership, and `updateMembership` stores no taken line. `style remove` then returns the pairs to the enclosing style. Storing an empty membership would skip `inferMembership`, so a fix has to build the first membership inside `style add`. That was not attempted. `TestKnownBugRemovedStyleDropsALineTakenFromTheUnscannedFirstDefinition` shows it.
