# `verify` reported an expired mix as lost

review-state/02, found by an independent tester (a model). A mix ended and expired, with a short receipt retention, while its recorded
studios were offline. `verify` then reported `lost-delta`, by a rule that 6ea87b5 had added.

A session reports an expired mix and a forgotten one alike. It now adds `receipt_retention_ms`, the history records it, and the rule applies
only within that time of a live status. `TestCorrectHistoriesWithDeparturesPass` has the case, and
`TestLossesThatOnlyOtherEvidenceShowsAreReported` still has the loss.

The cost: a node of 178d49d reports no retention, so the rule does not apply to its answers.
The first version sent the current retention, which was wrong once it had been raised: see verify-reports-loss-after-raised-retention.md.
