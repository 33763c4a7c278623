# A re-added name owned its predecessor's late mix

consent/31, found by an independent tester (a model).

**Symptom.** A removed account's `mix create` waited through an outage and then succeeded. A new account of that name could delete
the mix.

**Cause.** The removal cancelled no call, and a new account excluded only the mixes that were already in the store.

**Fix.** The removal cancels the call (removed-owner-finishes-calls.md). Its request may still arrive, so a new account also
excludes the IDs of its name's unanswered requests.

**Test.** `TestAddedAccountDoesNotOwnItsPredecessorsUnansweredRequest`.
