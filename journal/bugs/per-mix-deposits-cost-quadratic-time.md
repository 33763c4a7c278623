# Deposits for single mixes cost every node quadratic time

stress/07, found by an independent tester (a model).

- **Symptom.** A node used 86 to 96 ms of CPU time per mix.
- **Cause.** Each deposit advanced all of its studio's waiting mixes, each of which decoded the whole list.
- **Fix.** Such a deposit advances only its mix, and a batch decodes a list once.
- **Cost.** None. A command still rewrites the list, which is linear in its length.
- **Tests.** `TestReadsOfDepositListsDoNotGrowWithTheWaitingMixes`.
