# Recovering a deleted item in another home left the live home stale (recovery-scan)

Found by an independent tester (a model), and left open by [the first fix](copy-makes-complete-home-stale.md).

**How it showed.** A backup was restored into an empty home and started, after pairs had been moved, or both added and deleted, or a style had changed. The live home then had no deposit
until each `studio share` was repeated. If a style's directory had been replaced since the backup, the copy also made that style private.

**Cause.** The copy committed the records of its scan, and the live home could not tell those IDs from an owner's decisions.

**Fix.** In a restored home, or one that lacks records, the ID of an automatic record has a 28-bit nonce and a 36-bit checksum of the nonce and the scan's digest. A home
skips missing IDs that match its own scans, in their order, and stores that in a local record. A pair that only the copy's directory has lost gives another digest, so the live home is stale and
shares nothing of that style. A stale home's scan ends a replaced style's deposits, and no longer narrows the coordinator's consent.

| Rejected by reasoning | Why |
|---|---|
| The copy commits no scan | It may be the studio's new home, and the returning one would deposit a pair that was deleted only there. |
| A digest of all assignments in the commit point | The two homes' assignments differ for equal files, because the copy holds what the owner has released since. |
| A list of the automatic IDs in the digests | Every later commit must carry it on, also one of 2f407166, and it needs a size limit. |
| Matching any scan that the home has ever made | Deleting the latest addition restores an earlier digest. |

**Cost.** A random ID matches one digest with a probability of 2^-36. The copy's report can still end deposits, which the live home then repeats. A live home that was off while the copy saw two
further states of the directory has missed one, and is stale.

**Open.** A tester showed on real processes that one missed state suffices: five pairs are added while the live agent is off, the copy scans them, and five more are added before the live home starts.
A deletion or a move in place of the first addition fails too, and each change alone passes. No fix was built. The live home could try the digests of its new pairs in the order of their file times,
which covers only additions (`TestKnownBugRecoveryBetweenTwoChangesOfThePairsMakesTheLiveHomeStale`).

**Tests.** `TestRecoveryInARestoredCopyLeavesTheLiveHomeCurrent`, `TestHomeSkipsOnlyTheScansThatItHasMadeInTheSameOrder`, `TestHomeSkipsNoOwnerDecision`, and a step of `TestRandomRecoveriesOfRunningHomes`.
