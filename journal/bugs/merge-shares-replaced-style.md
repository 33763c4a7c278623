# A merge gave a withdrawn style the sharing of the earlier one of its name

Found by an independent tester (a model), on real processes.

- **How it showed.** While the standby was off, the agent replaced the style `flats` by other pairs, and withdrew it. The standby was promoted with a data directory that lacked the new definition, and the owner shared the `flats`
  that it showed. That stale home uploaded nothing. After the first home had returned and merged, a partner's mix used the later style's pairs.
- **Cause.** A consent names a style by its name alone, and applies to whichever style has that name at its position in the log.
- **Fix.** A widening stores how many styles of the name its writer knew (`style_counts`). If the log has more, the next synchronization stores a restriction to the consent from before those widenings, before any upload.
  The later style thus keeps the partners that it had. Because the restriction is an ordinary record, the history shows it and a home of 2f407166 derives the same policy.
- **Rejected by reasoning.** Ignoring the widening while deriving the policy would make the releases disagree, and explain nothing. Refusing it in a stale home would block the documented confirmation after a restore.
- **Checked on real processes,** after a promotion and after a restore, with a withdrawn and with a shared successor. A mix that waited for the stale home fails, and an unreplaced style stays shared.
- **Second fix.** Another tester (a model) replaced and shared a style twice while the standby was off. The promoted standby counted one replacement, the owner repeated the sharing of the latest pairs, and the merge
  undid it. A widening that allows no more than the coordinator's consent now says so (`repeats_enforced_sharing`), and neither sets nor lifts a limit for a later style. A count of 0 in its place was rejected
  by reasoning: in a restored home, it would not have lifted the limit from the backup's widening. See `TestMergeKeepsASharingThatAStaleHomeHasOnlyRepeated`.
- **Cost.** A few bytes per widening, and no new version of the records. The owner repeats a wider sharing if the stale home had the later pairs under an earlier generation.
- **Left.** A widening by 2f407166 has no count. Two styles to which the homes have given the same generation count as one.
- **Test.** `TestMergeAppliesNoWideningToALaterStyleOfTheName`.
