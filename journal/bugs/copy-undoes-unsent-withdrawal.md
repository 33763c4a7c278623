# A copy that was put back undid an unsent withdrawal

review2-final/01, a regression of ad279c4, found by an independent tester (a model).

**Symptom.** During one outage, the owner shared a style, copied `identity/`, withdrew the style, and put the copy back. The agent
sent the wider consent.

**Cause.** The marker that binds pending choices to a home stayed until the coordinator's confirmation, and a copy onto it keeps
its birth time.

**Fix.** Each withdrawal replaces the marker.

**Test.** `TestFilesThatAreCopiedBackDoNotUndoAnUnsentWithdrawal`.

**Cost.** A crash within a withdrawal drops the other unconfirmed widenings, which shares less.
