# Two releases read a decision on offline use differently

Found by an independent tester (a model).

- **How it showed.** An upgrade reversed an owner's allowance for all styles, and a home of 2f407166 deposited a style that the upgraded one had kept online-only.
- **Cause.** A decision on all styles had come to keep the bans of single ones, but its record was unchanged.
- **Fix.** A record without a new flag keeps its earlier meaning. While a single style has a ban, an allowance for all is in a field that 2f407166 ignores.
- **Cost.** A home of that release stays stricter until its upgrade.
- **Tests.** `TestOfflineUseOfAllStylesMeansTheSameToTheEarlierRelease`.
