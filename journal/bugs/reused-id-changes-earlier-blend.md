# After a lost state directory, a reused ID changed the blend of a mix of feature level 2

review-second/05, found by an independent tester (a model).

**Symptom.** A request with the same ID and another division succeeded, and the earlier mix was retrained with it.

**Cause.** The agent stored the request's own styles before it had copied the coordinator's list, and then attached them to that
mix.

**Fix.** Until the list is copied, such a request copies it first, so the ID is known.

**Test.** `TestAbandonedRequestDoesNotChangeTheBlendOfItsID`.
