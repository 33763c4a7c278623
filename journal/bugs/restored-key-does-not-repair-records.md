# A restore after the agent's first start left wrong blends and missing generators

operator5/02 and operator5/01, found by an independent tester (a model).

**Symptom.** The owner joined on a new machine, started the agent, and only then restored a backup. A live mix that was requested after
the backup as `s1=0.1,s1/flats=0.6,s2=0.3` ended as complete with `s1=0.7,s2=0.3`. A mix that had completed after the backup kept the
advice "Restore a backup", and its generator was never trained again.

**Cause.** The agent derived `own_styles` and `recovery_error` once, while the sealing key was missing. The restore repairs only the records
that its backup has. The returned key unblocked the mix, and nothing checked that its blend was known.

**Fix.** Each start derives the missing own styles again, also those of an unverified mix without a generator from `own-styles.json`, and
clears the error of a key that has returned. A mix whose blend cannot be decrypted is blocked, and no generator or preview is trained for it.

**Rejected.** Clearing every `recovery_error` at each start: the agent would download the weights of each unrecoverable mix again. A repair
in the restore: it would miss a key file that the owner copies back.

**Checked and unaffected.** Deletions, vetoes of live mixes and approvals are read from their files at each start. A changed ancestry
digest only discards a warm start.

**Tests.** `TestLiveMixHasItsBlendAfterItsKeyIsRestored`, `TestGeneratorIsTrainedAgainAfterItsKeyIsRestored`,
`TestMixWithAnUndecryptableBlendIsBlocked` and `TestUnverifiedBlendTakesRestoredStylesOnlyUntilTrained`.

**Cost.** Each start reads the mix records once more.
