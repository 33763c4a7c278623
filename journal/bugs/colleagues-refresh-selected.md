# A name selected a colleague's sibling refresh

review-agent/05, found by an independent tester (a model).

**Symptom.** After two accounts had refreshed one mix, an owner's `mix cancel NAME` cancelled the colleague's. A colleague's
partial refresh replaced a designer's complete generator.

**Cause.** The first fix of selector-means-wrong-mix.md put all descendants of one origin into one lineage. This was a
regression.

**Fix.** A caller's lineage omits colleagues' siblings and partial refreshes. A change means her own newest mix, and is refused if
she could also change a later one.

**Test.** `TestColleaguesSiblingRefreshIsNotTheCallersMix`.
