# A refresh did not wait for pairs that were not imported yet

review2-agent/03, found by an independent tester (a model).

**Symptom.** A refresh within one scan interval of an addition, or during a pause, ended outdated.

**Cause.** The wait of 4784bb4 compared the base with the last import, and required no scan.

**Fix.** It first waits for a new scan and for the import, at most for two imports.

**Test.** `TestWaitForUpdateCoversPairsThatNoScanHasSeen`.

**Cost.** One scan per own style of each refresh.
