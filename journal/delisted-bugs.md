# Bugs that left the list without a successor test

Release 88e3997 had an expected failure for each of these, and a redesign deleted it. Their steps were repeated on the present code.

| Bug | Outcome | Test |
|---|---|---|
| load10/01: a restore of a backup that its home had not recorded ended later tokens, workers, models and sharing | Gone. A restore merges records, and needs no history of backups. | `TestRestoreOfAnUnrecordedBackupEndsNoLaterAccess` |
| review10-join/03: a backup with a recreated `accounts.json` took a designer's earlier mixes | Gone, in either order and in a new home. A missing account is no removal. | `TestOldBackupWithRecreatedAccountsDisownsNoMix` |
| operator10/03: a backup did not name what was lost before the agent's start | The records have a second copy, and a lost workspace is named. A lost model was not, and now is. | `TestBackupHoldsOrNamesWhatWasLostBeforeTheAgentStarted` |
| operator10/03, for `identity/lan.pem` | [Fixed](bugs/lost-lan-key-is-replaced.md) by a second copy. | `TestLostLANKeyReturnsAtTheNextStart` |
| rounds/02 | Listed again in docs/limits.md. A level's rules cannot change. | Expected failure in `TestRestartAfterATimerResetKeepsTheState` |
| review10-core/04 | Listed again. Those releases keep no record of a recovery. | `TestKnownBugMajorityBelowLevel3GetsAFalseWarning` |
| release-recovery | The missed certificate is fixed. The revocation that only lost nodes of 1dd2685 held is listed again, without a test: no other node can run beside those. | `TestRevocationCoversGenerationsLostWithoutATrace` |
| load5/05 | Listed again. Its stored state equals that of a later mix without a key, which must wait. | That case in `TestFirstKeyIsNoChangeForAnEarlierUnsealedMix` |
| K18 | Unreachable: a node proposes no removal below level 3. | `TestLevelRisesToWhatEveryMemberSupports`, `TestRemovalErasesRowsInBoundedStepsAndThenPurges` |
| removed-beside-unmatched | Gone. A removed style's pairs return by command, before the rule on unmatched lines. | `TestRemovedStyleReturnsItsPairsBesideAnUnmatchedLine` |
| edited-and-moved | Listed again. The old steps replace both files with unrelated ones, which equals a deletion and an addition. No further fix was attempted. | `TestKnownBugUsesMissAMovedPairWhoseFilesAreBothReplaced` |
