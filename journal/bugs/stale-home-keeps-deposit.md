# A restored home kept a later home's deposit

Found by an independent tester (a model).

**How it showed.** The deposit served after one of its pairs was deleted, and while `studio status` said that partners could use no style offline.

**Cause.** A stale home ended no deposit that it had not sealed, because it does not know that revision's pairs.

**Fix.** It cannot check such a deposit, so it ends it, and every standing one. It adds no record for that, so the complete home is still current when it returns, and deposits again.

**Cost.** Partners need the agent online until the owner confirms the styles, as the manual says.

**Tests.** `TestPlan`, `TestStaleHomeEndsDepositsUntilTheCompleteHomeReturns`.
