# A copy's caution made the complete home stale, and could undo its decisions

Found by an independent tester (a model), and by the property test.

- **How it showed.** After a deleted mix was recovered in another home, the live home had no deposit and admitted no pair. A narrowing that a stale home had adopted but not committed ended a later
  widening, and an adopted pause outlasted the resume.
- **Cause.** Adopted narrowings, precautions and scans were ordinary records. Once committed, the complete home lacked them. Until then, they followed every committed widening.
- **Fix.** The home [orders them by itself](../restrictions.md#records-that-only-repeat-the-coordinator), at the position at which it has seen the coordinator's state. An adopted pause ends when the missing records arrive.
- **Later.** A scan that does more than repeat the last shared pairs is still committed, and the complete home [skips it](recovery-makes-live-home-stale.md).
- **Cost.** One more local record each time. Release 2f407166 ignores it and commits the restrictions, as it did before.
- **Tests.** `TestRecoveryInACopyLeavesTheCompleteHomeCurrent`, `TestAdoptedRestrictionUndoesNoLaterDecision`, `TestAdoptedRestrictionReplacesOneThatARollbackHasLost`.
