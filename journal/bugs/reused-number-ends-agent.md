# An agent exited when the coordinator reused a mix number

The agent's part of review-fifth/01, found by an independent tester (a model).

- **Symptom.** The agent exited with "malformed state of mix 0".
- **Cause.** A node took every held number of a Hello as a mix whose spec the client has, also one that it then reported as unknown.
  A new mix with that number came without a spec, and the agent treated the failed validation like a failed write. If the new mix
  existed before the Hello, its status was joined to the old mix's spec.
- **Fix.** A node omits a spec only for a held mix whose status is unchanged. The client starts afresh when the genesis hash changes,
  and ends a stream whose first event of a mix has no spec, which also covers older nodes. The agent logs and ignores a malformed state.
- **Tests.** `TestMalformedEventsDoNotEndTheAgent`, `TestFirstEventWithoutASpecEndsTheStream`,
  `TestMixWithAReusedNumberDoesNotInheritTheEarlierStatus`.
- **Cost.** After a reconnection, each mix that has changed brings its spec again.
