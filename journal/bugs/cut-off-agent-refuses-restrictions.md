# A cut-off agent refused a pause and other restrictions

code/02, found by an independent tester (a model).

- **How it showed.** Five commands waited 45 s, failed and stored nothing.
- **Cause.** A list of four procedure names decided what a cut-off agent stores.
- **Fix.** One table declares each procedure's kind.
- **Cost.** None.
- **Tests.** `TestCutOffAgentStoresEveryRestriction`, `TestEveryProcedureDeclaresItsKind`.
