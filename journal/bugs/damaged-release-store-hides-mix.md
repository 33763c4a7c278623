# The migration of a damaged store hid a mix with an intact generator

review10-join/01, found by an independent tester (a model).

- **How it showed.** After one flipped bit in a store of 1dd2685, the agent never listed the mix again. A restore said that its generator "belongs to another mix".
- **Cause.** The migration kept the list cursor. It also writes such a generator without a genesis hash, which the restore compares.
- **Fix.** The migration of a damaged database drops the cursor. The restore identifies a generator without that hash by its content.
- **Rejected, untried.** Accepting every generator without the hash, which could attach it to another mix of that number.
- **Cost.** The agent reads the whole list of mixes once.
- **Tests.** `TestOnlyAnIntactDatabaseOfVersion1KeepsItsListCursor`, `TestGeneratorWithoutAGenesisHashIsIdentifiedByItsContent`.
