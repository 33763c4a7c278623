# Held pairs that were absent at the first import after a join were shared later

A lead from a model's review, confirmed by the test below.

- **How it showed.** The volume with the held pairs was not mounted at the new home's first import, so the style had the published revision. When the volume returned, its pairs counted as new ones.
- **Cause.** The first matching import ended the check.
- **Fix.** The check lasts until the owner shares the style again or it is private. Deletions pass, because the history then knows the published pairs.
- **Rejected.** Accepting files that are newer than the join: a copy from a backup of the data is newer too.
- **Cost.** After a join in place of an earlier home, the first added or edited pair of each shared style needs one `studio share`. The agent reports that as a problem.
- **Test.** `TestNewHomeSharesOnlyThePublishedPairsUntilTheOwnerDecides`. It replaces `TestNewHomeSharesTheUnchangedPairsAndLaterOnes`, which required the bug.
