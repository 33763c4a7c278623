# A join in a restored home ignored the revision of the consent

clients4/06, found by an independent tester (a model). The orders below are those that reproduced on the real programs.

| Order, after a restore of the home | Wrong result |
|---|---|
| Another home changes the consent, this one joins, and shares a style offline | The choice was discarded, although the join had read that change |
| This home shares a style offline, another one withdraws it, this one joins | The join reported the style as shared, and the first connection ended that |
| This home shares a style offline, another one runs `studio leave`, this one joins | The style was shared |

- **Cause.** Only a home without a revision recorded one at a join. Any other merged its pending choices unchecked, and kept its outdated revision. A removal clears the consent without raising the revision.
- **Fix.** Each enrollment of a new key reads the revision before the merge. The pending choices stay only if the enrollment is the one change that the home has missed. From feature level 3, the enrollment of a removed studio raises the revision by 2. The join does this before it stores the key, so a running agent cannot change the consent in between.
- **Rejected.** Taking the coordinator's wider consent if its revision is higher than the backup's: a backup can be the only record of an unsent withdrawal. Both still take what they have in common. Discarding all pending choices at a join: a studio with one home would lose them without a reason. Raising the revision in the removal itself: a restore repeats removals, and compares rosters by that revision.
- **Cost.** One more call per join. If it fails, the join fails and must be repeated with the same token. A join that is repeated after an interruption can discard the pending choices.
- **Limit.** Below level 3, the third order remains, and the join names the style. See [fenced-agents-choice-undoes-withdrawal.md](fenced-agents-choice-undoes-withdrawal.md).
- **Tests.** `TestOrdersOfChangesRestoresAndJoinsFollowTheModel`, `TestJoinInAnOutdatedHomeDiscardsEarlierChoicesAndKeepsLaterOnes`, `TestEnrollmentCountsARemovalAsARevisionFromLevel3`.
