# Mix numbers repeated after another home's lossy recovery

review10-core/02, found by an independent tester (a model). A regression of [the stored acceptance](accepted-replacement-leaves-no-evidence.md).

**How it showed.** A survivor accepted another home's lossy plan and crashed. The others created mix 5010001 and were lost. The next recovery
warned, and gave the same number to another mix.

**Cause.** `RollbackCount` came from the home's records alone, and the assertion no longer excluded such a recovery.

**Fix.** `ComputeMixNumberBound` also counts each unresolved lossy plan that a survivor has accepted and the home has not recorded. That plan may
itself have skipped several ranges, by its own home's rosters and records, so the survivor stores those two numbers with it.

**Cost.** The optional field `mix_number_bound`. A record without it keeps its checksum.

**Test.** `TestMixNumberBoundCountsEachAcceptedRollbackOnce`.
