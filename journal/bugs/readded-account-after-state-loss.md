# An account that was added again after the loss of `state/` owned its predecessor's mixes

consent2/08, found by an independent tester (a model).

- **How it showed.** The name was added before the agent had copied the mix list, and the new account could then delete the earlier one's mix.
- **Cause.** The predecessor's mixes were listed only at the addition, from the store as it was then.
- **Fix.** A removal also lists them, into the optional `removed_mixes` of `accounts.json`.
- **Rejected.** A creation time would compare the clocks of two hosts. Waiting for the mix list would refuse accounts offline, and miss an old `state/`.
- **Test.** `TestNewAccountDoesNotOwnItsPredecessorsReturningMix`.
- **Cost.** The file keeps those IDs. A mix that the store lacks at both the removal and the addition is still missed.
