# The advice for a lost profile omitted --new-authority

review10-join/09, found by an independent tester (a model).

- **How it showed.** A home that had joined a replaced authority lost `profile.json`. After the advised join, its agent refused the store.
- **Cause.** The profile held the consortium's first ID, and the join reads that from the store only with the flag.
- **Fix.** The refusal and the documentation name the flag. The join itself is unchanged.
- **Rejected, untried.** Adopting the store's ID without the flag, which could attach the mixes of another consortium.
- **Cost.** None.
- **Test.** `TestJoinWithoutAProfileWithdrawsNamedStylesOnlyAfterAnUnconfirmedChange` checks the advice.
