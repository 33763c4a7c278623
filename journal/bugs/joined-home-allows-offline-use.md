# A home that only joined with 88e3997 allowed offline use unasked

admin/08, found by an independent tester (a model).

- **How it showed.** After the upgrade it left a standing deposit, and emitted no question.
- **Cause.** Only an agent's files marked a home as upgraded.
- **Fix.** A join notes in the profile that it has told the owner of deposits. The migration marks any other home.
- **Cost.** None.
- **Tests.** `TestHomeThatOnlyJoinedWithAnEarlierReleaseAsksAboutOfflineUse`.
