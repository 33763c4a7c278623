# Three rules of level 4 changed after its release

- **Found by** reading the difference to 2f407166, before any release had it.
- **Symptom.** None was seen. Nodes of both builds would have applied a designer's queue, a report of credits and a recovery differently.
- **Cause.** The changes were written while level 4 was unreleased.
- **Fix.** They start at level 5. Rising from level 4 keeps the deposits and the commit points.
- **Tests.** The script `queue_designers_level4`, and every test that uses `newDepositFixture`.
