# A stale home turned a missed widening into a withdrawal

standby/26, found by an independent tester (a model).

- **How it showed.** After a promotion and the merge, the style kept its earlier list, and no record explained that.
- **Cause.** A report narrowed the coordinator's consent to the stale home's.
- **Fix.** A home that lacks records reports only its uncommitted ones, and no ended pause or ban. Its status names the wider consent.
- **Cost.** Until the records arrive, the stale agent leaves the mixes that only the missed widening allows.
- **Tests.** `TestMissedWideningReturnsWithItsRecord`, `TestStaleHomeDoesNotRepeatAnEndedPause`, `TestStaleHomeEndsTheDepositOfAStyleThatItTakesForPrivate`.
