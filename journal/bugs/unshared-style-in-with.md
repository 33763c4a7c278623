# A private style in --with passed --forbid-unshared-requests

sharing/11, found by an independent tester (a model).

- **How it showed.** The mix completed, and `studio uses` listed deltas of that style as sent, although none were.
- **Cause.** The checks read only the first own style.
- **Fix.** They read all of them, also for unfinished mixes. `studio uses` shows nothing as sent for pairs that only shaped the generator.
- **Cost.** None.
- **Tests.** `TestForbiddingUnsharedRequestsCoversEveryOwnStyle`.
