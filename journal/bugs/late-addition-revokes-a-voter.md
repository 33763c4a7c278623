# A second run of one `cluster add` revoked the node that the first had added

review-third/01 and its variant 01b, a regression of c21bc2f. Found by an independent tester (a model).

- **Symptom.** A stalled `cluster add` continued after its repetition had finished, and revoked a running voter. Of two simultaneous runs,
  one exited with 0 and a revoked home.
- **Cause.** The command decided to revoke the name from the members that it had read at its start.
- **Fix.** Each attempt to revoke a node reads the members after the revocation list, and refuses a member that the home is not still
  admitting. That does not cover a command that has revoked and not yet admitted, so a home also locks the name. The original script's
  repetition is now refused by that lock, and it was rerun with the stalled command in a copy of the home.
- **Test.** `TestStalledAdditionKeepsTheNodeOfItsRepetition`.
- **Cost.** A suspended command must be ended before it is repeated with the same home.
- Two copies of the home share no lock; see addition-from-two-homes.md.
