# Restarts of a trainer let a frozen one keep its task

Found by an independent tester (a model).

- **How it showed.** After five restarts, an idle trainer did not get the task of a frozen one within 90 s.
- **Cause.** Every lost lease doubled the allowed silence, and nothing lowered it.
- **Fix.** Only a loss to silence doubles it, for an hour. Lowering it with each result was rejected: short tasks of other mixes could make two
  trainers take a long one from each other forever.
- **Tests.** `TestOnlyARecentSilenceExtendsTheAllowedOne`.
