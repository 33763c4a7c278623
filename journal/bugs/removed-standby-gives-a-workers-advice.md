# A removed standby gave a worker's advice, and two recoveries omitted the standby

Found by an independent tester (a model).

**How it showed.** `studio status` in a running home that had been removed advised `studio worker add`. After a change of all addresses, the manual's steps left the studio without an agent, and after a
new authority without a standby.

**Cause.** The agent's worker port took every unknown key for a revoked worker. The manual predated the standby.

**Fix.** A removed key is told of its removal. Both recoveries name the standby's step.

**Test.** `TestRemovedHomeIsToldOfItsRemoval`.
