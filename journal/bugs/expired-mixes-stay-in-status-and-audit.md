# Mixes outlived the receipt retention

tools/05. Found by an independent tester (a model).

**How it showed.** A receipt retention below the weight retention had no effect, and `cluster status` listed and counted deleted
mixes until its node restarted.

**Cause.** A mix entered the queue of receipts only once its weights had expired. The cache of ended mixes never removed one.

**Fix.** From feature level 3, weights expire at the smaller of the two retentions. The cache checks its oldest mixes against the
state at each overview.

**Test.** `TestShortReceiptRetentionAlsoEndsTheWeights`, `TestOverviewForgetsMixesWhoseRecordsAreDeleted`.

**Cost.** Such settings now delete weights earlier. The cache holds 24 bytes per ended mix.
