# A restored home lost confirmed studio-wide restrictions

sharing/12, found by an independent tester (a model).

- **How it showed.** After a restore, new pairs were shared despite `--hold-additions`, and a newly shared style allowed offline use.
- **Cause.** The commit point's digests had neither setting, nor a private style's ban.
- **Fix.** They name the records that hold these restrictions. A home that lacks one stores a precaution until it arrives.
- **Cost.** A home that lacks a private style's ban forbids offline use for all its private styles, until the owner allows each.
- **Tests.** `TestPrecautionsLastUntilTheMissingRecordsArrive`, `TestNoSequenceUndoesAWithdrawal`.
