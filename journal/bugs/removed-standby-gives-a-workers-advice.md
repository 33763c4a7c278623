# A removed standby gave a worker's advice

Found by an independent tester (a model).

**How it showed.** `studio status` in a running home that had been removed advised `studio worker add`.

**Cause.** The home forwarded the command, and the agent's worker port took every unknown key for a revoked worker.

**Fix.** A removed key is told of its removal.

**Test.** `TestRemovedHomeIsToldOfItsRemoval`.
