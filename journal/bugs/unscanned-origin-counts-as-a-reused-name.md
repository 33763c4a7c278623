# An origin that no scan had stored counted as another definition

review8/02, found by an independent tester (a model). It is a regression of 705d9b7.

- **Symptom.** `style add` took a line of a file that was written after the last scan. `style remove` gave it to `unlisted-1`.
- **Cause.** `DefineNewStyle` recorded the origin without its definition, so the next scan invalidated it as new.
- **Fix.** `DefineNewStyle` first stores the definitions of its own scan, with `storeScannedDefinitions`.
- **Cost.** Up to two more writes, if the definitions have changed since the last scan.
- **Test.** `TestRemovedStyleReturnsALineTakenFromAnUnscannedDefinition`.
- **The same kind, found by a developer (a model).** If no scan had ever found a named style, the studio had no membership, so no taken line was stored, and `style remove` returned the pairs to the enclosing style. `style add` now waits for a scan first in that case. Storing an empty membership instead would skip `inferMembership`. `TestRemovedStyleReturnsALineOfAnUnscannedDefinition` shows it.
- **Incomplete at first (review9/01, found by an independent tester, a model).** 1c8f383 waited only for definitions with a valid name, so 80 pairs of `My Client.txt` entered the shared default style. The wait now has the condition under which a scan creates the membership. `TestLineOfAnUnscannedInvalidFirstDefinitionStaysPrivate` shows it.
