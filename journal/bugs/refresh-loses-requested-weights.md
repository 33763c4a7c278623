# A refresh under a partner's limit replaced the designer's weights

In the unreleased code, found by an independent tester (a model).

- **Symptom.** A share of 60% stayed at 10% after the limit had ended, and the status called that requested.
- **Cause.** The coordinator accepts only weights within the terms, and the next refresh read them from that request.
- **Fix.** If the terms lower a weight, the mix's record keeps the requested ones, and a repetition starts from those. Following the chain of
  refreshes to its first mix would need no field, but would miss a request without weights.
- **Cost.** One more sync for such a request. A home that rebuilds its records from the coordinator needed [a later fix](rebuilt-weights.md).
- **Test.** refresh_test.go in internal/studio/terms.
