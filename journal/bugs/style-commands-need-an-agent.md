# The style commands needed a running agent (style-commands)

- **Found by** a developer (a model), as the remainder of [the one path of restrictions](../restrictions.md).
- **Symptom.** While the agent was off, `studio style add` stored nothing, and the deposit with those pairs kept serving.
- **Cause.** Each command began with a scan, which only the acting home may record.
- **Fix.** `style add` lists the directory without hashing, and decides on the pairs that the log knows. The result is an ordinary restriction. On real processes, a partner drew a mark
  with 0.52 before the command. Its next mix waited, and drew 0.0 once the agent had trained again.
- **Only a part.** `style split` needs the groups that the owner has seen, and `remove` can widen. Both make the style private, say so, and exit with 1.
- **Rejected, by reasoning.** A real scan would record a lagging copy's gaps as deletions. A pending command would leave the style's digest unchanged, so a stale home would still share the pairs.
  Ending only the deposit for a split would let the next agent upload it again before the owner repeats the command.
- **Cost.** Every deposit ends, because only an agent knows which styles have learned from another. A listed photo that no scan has seen enters the new private style without a hold.
- **Tests.** `TestDefiningAStyleNeedsNoAgent`, `TestDefinitionWithoutAScanEqualsOneWithAScan`, `TestSplitWithoutAnAgentMakesTheStylePrivate`, `TestRemovalWithoutAnAgentEndsTheSharing`. None runs in a standby.
