# A narrowing above 128 KiB blocked every later restriction

stress/02, found by an independent tester (a model).

- **How it showed.** After 15 styles were narrowed to 400 studios each, no withdrawal or pause was confirmed, and the status showed no problem.
- **Cause.** A restriction can enlarge the consent or the digests, and the coordinator refused each report.
- **Fix.** Such a narrowing makes the style private and says so. A report omits what does not fit, in the cautious direction, and the status names a refused one.
- **Cost.** That style must be shared again with a shorter list.
- **Tests.** `TestNarrowingThatDoesNotFitMakesTheStylePrivate`, `TestNoLimitRefusesSafeguardsOrOfflineRestrictions`.
