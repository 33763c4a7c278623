# What became of the bugs and leads that were on record at 2f407166

A model that wrote none of the earlier fixes compared each row with the journal, the manual and the code. It did not run the fixes again for this table.
R1 to R57 number a review of that release, and the other IDs are its known issues. The leads are what testers (models) had read or seen once.

**Fixed** and **Attempted** name the entry in `bugs/` or here. An attempted bug is still open. **Limit** means that [limits](../docs/limits.md), the named page or the row
argues why no fix exists. **Open** means that no attempt is on record.

| ID or area | Bug | State | Where, or why |
|---|---|---|---|
| R1 | A successor misses a deleted pair | Fixed | deletion-during-takeover |
| R2 | Edited copies are missed | Attempted | style-membership.md; edited-copy |
| R3 | An undecoded pair is not held | Fixed | deleted-spare-pair-in-another-style |
| R4 | An offline withdrawal stops no delivery | Limit | The command now fails: unconfirmed-restriction-succeeds |
| R5 | An offline agent draws a withdrawn style | Fixed in part | offline-agent-draws-withdrawn-style; the other styles of the mix are open |
| R6 | A removed standby keeps keys | Fixed | removed-standby-keeps-keys; the rest is a limit |
| R7 | A cut-off agent serves reads | Fixed | cut-off-agent-serves-reads |
| R8 | A disk image counts as its home | Limit | lease-after-rollback.md rejects the counter |
| R9 | A rollback names the wrong holder | Fixed | original-reports-for-its-copy |
| R10 | A restore loses deliveries | Fixed | restore-loses-delivery; restore-loses-reuses |
| R11 | A recovery that loses a first commit admits older agents | Fixed in 2f407166 | The review read an outdated journal. `TestRecoveryKeepsALostFirstCommit` repeats the commit from a roster. Without one, it is the limit K9. |
| R12 | A replaced key or a full disk prevents a withdrawal | Limit | |
| R13 | Deposits reveal membership | Attempted | leakage.md: from 0.65 to 0.54 at 128 pixels |
| R14, R15 | A compromised node; outdated complete copies | Limit | |
| minority/01 | A swapped pair is used | Attempted | declared-sides.md |
| review2-backup/03, K9, K10, K3, replica/03 | Every record is lost | Limit | |
| unrefused-agent | A withdrawal succeeds on a replaced agent | Fixed | unconfirmed-restriction-succeeds |
| K4, K34, files/05, K5, sparse-trunk | Wrong sketches and weights | Attempted | verdict-misses-marks-among-seams, rule-lost-with-large-groups, open-ink-outlines-and-lag |
| R16 | Training lacks the picture search | Fixed | training-lacks-picture-search |
| R17 | Scattered marks are lost, and seams merge | Attempted | blend-score.md, random-marks.md |
| R18 | The vectorizer merges and invents marks | Attempted | curves-lose-dashes-and-faint-stripes, curves-misdraw-marks-on-tones |
| R19 | `studio uses` loses a moved pair | Attempted | uses-misses-edit-with-move; edited-and-moved |
| R20 | A late event | Fixed | standby-lease.md, follower-repeats-or-misses-events |
| R21 | Credits and reuses are miscounted | Fixed | credits-omit-earlier-delivery; a crash's 2 s are a limit |
| R22 | A private requester halves the updates below level 4 | Limit | The nodes must average as those of 88e3997 do, and a private requester has only zeros to send. It ends with the last node's upgrade. The cost in quality is still not measured. |
| rounds/02, and four bugs of earlier releases' data | | Limit | |
| damaged-jpeg, K11, K14, K6, K16 | | Attempted, or argued | Known issues; open-limits-of-replication |
| R23 | Commands fail beside an out-of-sync standby | Fixed | waiting-standby-fails-clients |
| R24, R25 | A mix waits for an impossible deposit | Fixed | mix-waits-for-impossible-deposit |
| R26 | Mixes wait for sleeping partners after a join or a restore | Limit | Only the partner can wrap a key or confirm its consent; rejoin-loses-deposit-keys |
| R27, R28 | The cluster or a studio waits for a missing home | Limit | standby-on-other-systems.md has `chmod` |
| R29 | Dials and cancellations exhaust a node | Fixed in part | dials-exclude-other-studios, requests-for-mixes-slow-every-node |
| R30 | A stalled node delays a backup | Fixed | stalled-backup-and-unlimited-downloads; one read still holds the lock |
| R31 | A copy publishes its addresses | Fixed | copy-publishes-addresses |
| files/08 | An AVIF file exceeds the budget | Fixed in part | decoders-freeze-the-agent |
| R32, R40, R41, R42 | Open bugs lack tests or entries | Fixed | delisted-bugs.md |
| R33, R34 | Outdated figures and upgrade steps | Fixed | The manual |
| R35 | A new home cannot reproduce a digest | Reproduced; **open** | new-home-differs-above-sample |
| R36 | Unrelated sketches are held | Attempted | style-membership.md has the trade-off |
| R37 | Memory exceeds the figures | Fixed in part | concurrent-draws-exhaust-memory; the worker and the keys of 10,000 studios are open |
| R38 | Python lacks proportions; the average gains little | Fixed; stated | proportions.md; docs/method.md |
| R39 | A test counts two dials | Fixed | uplink-cap-pause-redials |
| R43 | The recovery's test accepts a refusal | Argued | The refused plan names a disk that no longer exists, so the administrator must confirm another. |
| R44 | A test's helper repeats an unconfirmed widening | Attempted | `TestEachWideningIsConfirmedAtItsFirstAttemptWithoutADelay` covers the decision log on a simulated clock. A whole agent's tests still repeat, because a count would fail on a starved host. |
| R45 | A crash test repeats up to 5 attempts | Attempted | On the simulated clock, its case with a partitioned leader hung. The cause was not traced. |
| R46 | The page's test accepts a poor mix | Fixed | review-of-changed-tests.md |
| R47 | The verdict's limits were widened | Attempted | A new blind test in verdict.md |
| R48 | CI has one seed | Attempted | host-dependent-tests.md; other seeds found three bugs of holds |
| R49, R51, R52 | Untried faults | Tried in part | Not clock jumps, a real LAN, or 30 days without contact |
| R50 | A missing directory fsync | Fixed | identity-directory-is-not-synced, by reading. The agent's files still have no simulated disk. |
| R53, R54, R56 | Damage in a standby; two changed copies; consent after a download | Fixed | damaged-standby-replaces-generator, merge-revives-deleted-pair, mix-completes-from-withdrawn-deposit |
| R55 | A wrong clock orders records | Attempted | merging-homes.md; restore-clock |
| R57 | No real editor, wearer or designer | Tried in part | Inkscape, in vectorizer.md. Illustrator, wearers and designers were not available. |
| Operator | A restore renames a standby, loses mix counts or its removal; a promotion lowers the lease's counter | Fixed | restore-renames-standby, terms.md, rollback-loses-change-of-standby |
| Operator | A revocation ends `--end-with-withdrawal` styles | Argued | A revoked studio shares nothing, and a stolen machine's owner has no other way to withdraw. On real processes, the partner's mix listed the style as drawn again after a join, with and without a backup. |
| Operator | The original home's removal causes no `holder_revoked` | Fixed | removed-home-is-not-reported |
| Operator | Only upgraded agents are witnesses; "88e3997 or earlier" below level 4 | **Open** | Not reproduced. Both end with the upgrade from 88e3997. |
| Operator | A revoked requester's mix names its partners as blocking; sketches with a dark frame are skipped | Fixed | small-leads-of-commands-and-files |
| Clients | A worker stays with a fenced copy; an export counts twice; a cut-off agent confirms a correction or serves a revoked worker | Fixed in part | cut-off-agent-confirms-correction, cut-off-agent-serves-reads. The first two were not reproduced. |
| Clients | A join keeps the cached homes; a list as `hook`; scrypt's work factor; idle syncs; timers in a suspension | Fixed | small-leads-of-the-agent |
| Clients | A trainer gets an earlier term's `local_state` after two takeovers | Fixed | small-leads-of-the-agent |
| Clients | `GetDeposit` does not resume; a round trip above 2.2 s holds no session; a slow link fails `studio pause` | Fixed | slow-links |
| Clients | A head is not clipped | Stated | docs/formats.md. The requester's verdict judges it. |
| Clients | `read_pairs()` has a converted copy twice; a call can take 1.5 times `--agent-timeout`; the Go example needs `internal/pki` | Fixed | small-leads-of-commands-and-files |
| Clients | `standby list` needs a home | Stated | docs/standby.md. It works without an agent, and `studio status` shows the standby elsewhere. |
| Standby | A token outlives its issuer or a suspension; copies on Windows; open files on Windows; witnesses | Fixed | standby-token-outlives-issuer, standby-on-other-systems.md, successor-is-no-witness |
| Standby | `studio share` takes the store's lock; a merge leaves a key unused | Fixed | agent-refused-beside-a-command; `MergeKeyrings` |
| Standby | A merge keeps one home's descriptions, and adds events that no hook gets; a truncated log repeats event numbers | Fixed | merge-loses-descriptions-and-events |
| Standby | A scan's record is lost on a full disk, so an outdated copy can match | Fixed | small-leads-of-the-agent |
| Standby | A merge orders mixes' names by the clock | Attempted | A case of restore-clock |
| Standby | A promoted copy's original never merges; a `takeover` event without a name after a join | Fixed in part; fixed | original-of-promoted-copy |
| Standby | A standby that restores the other home's backup waits as a copy; a restore revives a removed one | Stated; fixed | docs/standby.md; rollback-loses-change-of-standby |
| Guards | A designer reads the owner's events | Fixed | designer-reads-owner-events |
| Guards | A malformed lease; the memory of the nodes' requests | Fixed | lease-accepts-malformed-values, several-studios-exhaust-a-node |
| Guards | Reads delay a withdrawal; any client can use the handshakes for named nodes | Attempted | dials-exclude-other-studios reserves some handshakes |
| Guards | The memory of `Draw` and `CompleteTask` | Fixed | empty-entries-exhaust-the-agent |
| Guards | The memory of the standby's stream and of concurrent `CompleteTask` calls; tombstones of blends; `PresentPin` has no rate | Fixed | unbounded-requests-of-known-callers |
| Guards | A tiny faulty deposit clips an honest one | Limit | A member can send useless deltas. |
| Guards | An export has no checksum | Fixed | damaged-export-draws |
| Guards | Bidirectional controls; paths that are not UTF-8 | Fixed | small-leads-of-commands-and-files; `style add` refuses such a path with its cause |
| Deposits | A copied `state/` is not synced; seven errors block a mix | Fixed | copied-state-is-not-synced, generator-task-never-retried |
| Deposits | A stale home or an undecoded edit keeps a superseded deposit; 16 replacements | Fixed | stale-home-keeps-deposit, undecoded-edit-keeps-deposit, seventeenth-withdrawal-drops-a-partner |
| Deposits | A requester can download its committed version after a withdrawal | Fixed in part | version-after-withdrawal; withdrawn-average |
| Deposits | A removed studio cannot train its live mixes again | Limit | A removal must delete its heads. |
| Sharing | A deleted link target; offline use does not widen | Fixed | failed-scan-keeps-deposit; `Consent.IsWiderThan` |
| Sharing | Resemblance varies; `style release` during the first import | Attempted | style-membership.md, style-command-waits-for-hashing |
| Sharing | Relaxed terms precede the end of a derived deposit | Fixed | looser-terms-free-derived-deposit |
| Sharing | An import precedes a scan | Argued | It needed an edit with its original's ID, which now covers all bytes: checked-pairs.md. The race was not run. |
| Sharing | A mix that holds block names no cause | Fixed | small-leads-of-commands-and-files |
| Files | An edit outside a file's middle; a stalled or unmounted backup disk; a copy's rotation | Fixed | edit-with-equal-middle, stalled-share-blocks-schedule, backups-below-unmounted-disk, restored-copy-rotates-backups |
| Files | A UTF-16 line in a UTF-8 list | Fixed | style-list-in-windows-1252; the list is refused |
| Files | The status names a deleted backup; planar YCbCr TIFF and monochrome AVIF differ | Fixed | small-leads-of-commands-and-files; for AVIF, the reference was wrong |
| Sketches | False `poor` marks; a split hatch; a halo; no `outdated` mark outside the active hours | Fixed | armpits-mark-fills-poor, hatch-phase-splits-a-hand, fill-halo, change-is-unreported-until-its-import |
| Sketches | The sample's size during an update | Fixed | `style list` omits the note meanwhile: `TestStyleListCallsNoEarlierRevisionASample` |
| Sketches | After a rename, the old name draws the older mix | Fixed | small-leads-of-commands-and-files |
| Limits | Local mix numbers; a refresh beside additions; long `Hello`s and withdrawals; 512 deposits | Fixed | mix-numbers-enter-local-range, refresh-of-deposits-takes-wrong-revision, withdrawal-beside-many-mixes, waiting-mixes-exhaust-deposits |
| Limits | 200,000 pairs keep a core busy | Argued | A style with a list fingerprints every pair once. With pairs of 32 pixels, that ended after 129 CPU-seconds. The agent then used 0.2 cores for 270 s, and peaked at 1.9 GB. One run. |
| Limits | 171 styles in three sizes | Limit | Beyond 512 standing deposits, the status names the limit, and the agent deposits per mix. In a build with a limit of 1, mixes with each of three styles completed. |
