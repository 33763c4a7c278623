# An edit did not mark mixes as outdated until its import (late-outdated-mark)

Found by an independent tester (a model).

- **Symptom.** Outside the active hours, an edited pair left the style's mixes unmarked. So did pairs that were added before a restarted agent's first import.
- **Cause.** The mark compared the number of pairs with that of the latest import, which an edit keeps and a restart forgets.
- **Fix.** Each scan compares the hashes with the latest revision: it is outdated if one of its pairs is gone and not merely unreadable, or if the sample has another.
- **Wrong guess.** That the sample alone shows an addition. After a restart it again has each pair that every import skips, because failures are not stored. So
  `state/data-directory-v1` has a further field, the sum of the style's file digests when it last needed no import. Earlier releases ignore it.
- **Limit.** Without that sum, as before this release's first import, an addition is still marked only after its import.
- **Test.** `TestOnlyAChangeOfTheRevisionIsReportedBeforeItsImport`.
