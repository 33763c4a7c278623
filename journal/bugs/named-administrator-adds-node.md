# A named administrator could add a node

- **Found by** an independent tester (a model).
- **Symptom.** `cluster add` refused, but the call `AddNode` succeeded.
- **Cause.** Only the command looked for the authority's key.
- **Fix.** The node accepts the call only from the certificate `admin`, which every release gives the authority's home. No other home is issued that
  name any more. A signature in the request would also work, but would have refused the commands of 2f407166.
- **Left.** A home that an earlier release has issued the name `admin` can still call it.
- **Tests.** `TestNodeRefusesANamedAdministratorsAddition`.
