# A restore refused its own home after one flipped bit in the store

operator10/06, found by an independent tester (a model).

- **How it showed.** The restore said that the store "belongs to an unknown studio", and advised another home, which lacks all later data.
- **Cause.** The damaged block held the owner record, and `CheckRestoreTarget` consulted nothing else.
- **Fix.** Without that record, the home's credentials name the owner, as at the agent's start. An intact record of another owner is still refused.
- **Limit.** A home that has lost both that record and its credentials is still refused until it joins again.
- **Cost.** None.
- **Test.** `TestCredentialsIdentifyAStoreWithoutAnOwnerRecord`.
