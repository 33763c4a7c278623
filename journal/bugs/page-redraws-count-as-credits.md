# Credits counted a sketch again whenever a page redrew it (redrawn-credits)

- **Found by** an earlier review (a model), as a known issue.
- **Symptom.** A reload, another file format or a returning slider raised a partner's credits.
- **Cause.** Each response of `Draw` counted.
- **Fix.** A browser's sketch counts once per mix, photo, blend and seed. A table of 256 records holds the latest 65,000 or so, and is written in one batch with the counts.
- **Not changed.** Every sketch of a command or a program counts, as release 2f407166 documents. Each blend that a slider passes is another sketch.
- **Cost.** A new sketch rewrites one record of about 5 KB at most, which the standby also gets.
- **Tests.** `TestCreditsCountAPagesSketchOnce`, `TestPageSketchCountsOnceAcrossRestarts`.
