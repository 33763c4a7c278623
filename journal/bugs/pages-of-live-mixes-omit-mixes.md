# Pages of live mixes omitted or repeated mixes

code/07, found by an independent tester (a model).

- **Symptom.** With local mixes among them, the second page lacked the coordinator's.
- **Cause.** The first page was ordered by number, and later ones by time. The script had begun to pass by chance: the coordinator's clock is coarse,
  so mixes of one second can look older than local ones.
- **Fix.** All pages use one order.
- **Cost.** None.
- **Test.** `TestPagesOfLiveMixesListEachOnceNewestFirst`, which sets the times.
