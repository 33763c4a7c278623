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

**Cost.** A random ID matches one digest with a probability of 2^-36. The copy's report can still end deposits, which the live home then repeats.

**Second fix.** A tester showed on real processes that one missed state defeats the digests: five pairs are added while the live agent is off, the copy scans them, and five more are added before the
live home starts. Each automatic record now also has conditions, which the commit point's digests carry as keyed hashes: the pairs that it took from a style, and the pairs and definitions that it added to one.
A home skips the record if its own complete scan lacks the former and it knows the latter, which it has then judged by its own log. A pair that only the copy has lost, moved or made private
still leaves the live home stale. The publisher ends a deposit whose revision the home lacks, as before.

| Rejected by reasoning | Why |
|---|---|
| Skip every automatic record of a restored home | After a move, the old machine would deposit a pair that was deleted on the new one. |
| Try the digests of the new pairs in the order of their file times | It covers only additions. |
| One ID for each changed pair | The commit point lists 1,024 IDs. |
| Hashes without a key | The coordinator could confirm a private pair whose files it has. |

The list in the digests was rejected above. It is acceptable because a dropped or oversized list only leaves the home stale.

**Its cost.** A restored or stale home adds up to 32 KiB to its commits, until its owner's next decision. The coordinator learns how many pairs each scan of such a home has changed, also in private styles.
The returning home no longer becomes stale by chance for a pair that is newer than the backup and was deleted only in the copy's directory before its first scan. No home has recorded that deletion.

**Open (recovery-undo).** The live home is stale if a change that the copy has recorded is undone before it scans, such as a pair that was added and deleted again. That equals a directory that lags behind the copy's.
Above about 4,000 conditions, which is 2,000 admitted pairs, only the digests apply (`TestKnownBugPairThatOnlyARestoredCopyHasSeenMakesTheLiveHomeStale`).

**Attempt.** A prototype dropped the condition that the skipping home knows each added pair. The live home of that test then stayed current. So did the one of `TestRandomPairChangesAroundARecovery` whose
directory lacked a private pair that the copy had recorded, although it could not have held a later copy of that sketch in a shared style. The prototype was removed. Dropping the condition only for pairs of shared styles
was rejected by reasoning: if the copy is the studio's new home and has seen a pair added and deleted, the returning home would skip both records, and deposit that pair once its lagging directory has the addition.

**Tests.** `TestRandomPairChangesAroundARecovery`, `TestRecoveryBetweenTwoDeletionsLeavesTheLiveHomeCurrent`, `TestHomeSkipsAScanOnlyIfItsConditionsHold`,
`TestRecoveryInARestoredCopyLeavesTheLiveHomeCurrent`, `TestHomeSkipsOnlyTheScansThatItHasMadeInTheSameOrder`, `TestHomeSkipsNoOwnerDecision`, and a step of `TestRandomRecoveriesOfRunningHomes`.
