# A plan without heads dropped a member that was absent for seconds

rounds/07 = connectors/18. Found by an independent tester (a model).

**How it showed.** With a model that has no per-member phase, a partner that was paused for 10 s was dropped as "contributed to no
round".

**Cause.** The last round waited for such a member only while it was available, and no catch-up round follows.

**Fix.** From feature level 3, the last round cannot commit without it. The mix is `waiting`, keeps the deltas of the others, and
drops the member only by the absence timeout or `mix finish`.

**Alternatives.** Refusing the round at its deadline would discard a quorum of acknowledged deltas.

**Test.** The script `plan_without_heads` of `TestScripts`.

**Cost.** Such a mix waits for an absent member, as one with heads does.
