# A mix was planned without the catalogue

In a failover, or right after the agent's start, found by an independent tester (a model).

- **Symptom.** `mix create` chose a model of which the partner had no deposit, or was refused for a share that nobody had stated.
- **Cause.** Planning used the refresh of views, which gives up after 1 s without an error, and read an absent entry as no size and no terms.
- **Fix.** A plan that depends on the partners' entries fetches the expired ones first, and fails if the coordinator does not answer.
- **Cost.** A request with weights and the default model now also makes that call, unless the entries are under about a second old. Without the
  coordinator, a plan fails after 30 s.
- **Test.** `TestNoMixIsPlannedWithoutTheCatalogue`.
