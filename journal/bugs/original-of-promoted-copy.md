# The original of a promoted copy did not merge, and was told to promote itself

ID: promoted-copy. A tester (a model) read it in the code. It was reproduced on real processes.

- **Symptom.** A copy of the agent's home was promoted, and the original returned. An account that only the original had stayed missing. Its log called it a copy
  that waits for its original, and its commands waited, and then blamed the coordinator.
- **Cause.** Both have one key, and an agent replicates only with the other key.
- **Fix, in part.** The log and each command now name the cause and the remedy. Once the studio's other home has taken over from the copy, the original follows
  it and merges. On real processes, that home then had the accounts of both.
- **Still open.** That takes a step of the owner, and the other home. A direct merge needs a second follower with the agent's own key, which the lease cannot list. It was not built.
- **Test.** `TestOriginalOfAPromotedCopyFollowsOnlyTheOtherHome`, with the expected failure.

A join in a former standby's home also reported the takeover of the home `""`, because a join ends the homes' names. The event now says "This home":
`TestTakeoverOfAHomeWithoutAStandbyNamesNoHome`.
