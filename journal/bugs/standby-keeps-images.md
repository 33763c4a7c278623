# A previous agent kept the decoded images of deleted pairs

Found by an independent tester (a model).

**How it showed.** After a takeover, the first home kept all of `state/images` for as long as it was the standby.

**Cause.** Only an agent's scan pruned that cache.

**Fix.** A home removes the cache when it starts to follow.

**Cost.** It decodes its samples again after the next takeover, while its stored trainings serve.

**Tests.** `TestStandbyKeepsNoDecodedImages`.
