# `studio mixes` omitted a deleted mix

consent/05. Found by an independent tester (a model).

- **Symptom.** A designer's `mix delete` removed a mix that had sent deltas from the owner's list.
- **Cause.** The owner's list used the designers' filter.
- **Fix.** It keeps a deleted mix for which anything was sent, and marks it.
- **Test.** `TestOwnerStillSeesADeletedMixThatSentDeltas`.
- **Cost.** A new field, `LocalMix.is_deleted`.
