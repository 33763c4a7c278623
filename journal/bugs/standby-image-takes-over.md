# A standby that was restored from a disk image took over without later changes (standby-image)

Found by an independent tester (a model), and left open by [the fix of a restore in place](home-restored-in-place.md).

**How it showed.** The agent and its standby stopped, the standby's disk was reverted, and it took over without a confirmed account.

**Cause.** An image has its original's directory ID, and nothing at the coordinator changed with the standby's content.

**Fix.** A synchronized standby raises `write_sequence` in its lease file, and then at the coordinator: after its start, and at each poll (4 s) that follows a stored write. The coordinator refuses
a takeover with a lower value, and any update with one marks the standby as out of sync. The agent then admits it again after the usual comparison. This needs no file times, so it also covers Windows
and tools that keep none.

| Rejected by reasoning | Why |
|---|---|
| A log entry before each confirmation | It is exact only while the coordinator is reachable, and an agent must confirm with either link. |
| A restarted standby takes over only after it has met its agent | After a power loss of both, with only the standby back, every studio would need `promote`. A snapshot with memory would still pass. |
| The agent publishes a digest of the content | The standby's digest differs during every transfer, so a crash of the agent would usually need `promote`. |

**Cost.** Feature level 5. One log entry and two writes of the lease file per poll of a standby that receives writes. This was not timed. The changed timing exposed a race, in which a write
that had waited for one directory marked its admitted copy as out of sync (`TestOutdatedOriginalDoesNotHideTheTakeoverOfItsCopy`). Each attempt now reads the candidate again.

The seeded test of copies and rollbacks lost writes in at least 3 of 400 seeds with the first version. An outdated original had read a later counter than the holder, which took that for knowledge of its
candidate's takeover. Any change of the standby's addresses could cause that before, and the sequence made it common. A later report now releases the holder only if it names another holder
(`TestOriginalThatHasReadALaterLeaseDoesNotHideTheTakeoverOfItsCopy`).

**Limit.** An image from after the last published value still passes, if the agent fails before the standby has been absent for 5 s. The coordinator and the image then have the same state
as in a history without the later writes, in which the takeover is promised (`TestKnownBugDiskImageAfterTheLastWriteSequenceTakesOver`).

**Open.** A second reader (a model) found that this limit holds only while the coordinator is unreachable. Otherwise the first rejected option would close the window of 4 s, for one log entry
per confirmation. It was not built (recent-image, `TestKnownBugRecentDiskImageOfAConnectedStandbyTakesOver`).

**Tests.** `TestDiskImageOfAStandbyDoesNotTakeOver`, `TestRandomFaultsAndDiskImagesLoseNoConfirmedWrite`, `TestStandbyWithALowerWriteSequenceIsOutOfSync`.
