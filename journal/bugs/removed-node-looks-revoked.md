# No home warned of a removed node's valid certificate

manual2/08, found by an independent tester (a model).

- **Symptom.** A named administrator removed a node, which she cannot revoke. The authority's home showed no warning, and renewing her
  certificate erased hers.
- **Cause.** Only the home that ran the command recorded the pending revocation, in a profile that the renewal replaced.
- **Fix.** A renewal keeps the pending revocations. Each home also records one when a member of its previous roster is gone, and the
  revocation list has no entry for it since that roster.
- **Test.** `TestBothHomesWarnOfANodeThatANamedAdministratorHasRemoved`.
- **Cost.** None. A home that has stored no roster while the node was a member does not warn.
