# An uncommitted `studio leave` undid the sharing of a later join

Found by a developer (a model), as a test that failed when its process was stopped at random.

- **How it showed.** After a join, an immediate `studio leave` and another join with `--share-with all`, the studio shared with nobody, and the coordinator sometimes lacked the need for approval.
- **Cause.** A home that lacks records reported each uncommitted restriction against the coordinator's consent, so the leave narrowed what the later join had set.
- **Fix.** The report applies the uncommitted records in their order, in which a join sets the default style's list and repeats the home's safeguards.
- **Cost.** None.
- **Tests.** `TestJoinSharesAgainAfterAnUncommittedLeave`, and the joins of `TestNoSequenceUndoesAWithdrawal`.
