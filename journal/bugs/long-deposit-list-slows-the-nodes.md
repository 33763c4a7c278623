# Small commands of a studio with many deposits slowed the others

Found by an independent tester (a model).

- **Symptom.** With 512 deposits of 64 parents, repeated `AddDepositKeys` calls made another studio's reads take about 1 s instead of 0.02 s.
- **Cause.** Each Apply decodes and writes the list of 2 MB, and the rate did not count it.
- **Fix.** A command is charged a sixteenth of the lists that it reads: the caller's, or those of the mix's members. The reads took 0.03 s in one run.
- **Cost.** A studio with such a list, and each requester of it, has about 8 such commands per second and node (computed).
- **Test.** `TestCommandThatDecodesDepositsIsChargedForTheirList`.
