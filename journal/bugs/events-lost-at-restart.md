# Events were lost around a restart, a power loss or damage

agent/05, power/04 and agent/11, found by an independent tester (a model).

**Symptom.** A SIGKILL within 250 ms of a mix's end lost `mix_complete`. A style that changed, or a mix that dropped the studio,
while the agent was stopped gave no event. A power loss emptied the hook's position, and the hook skipped its backlog, as it did
beyond 1,000 events. One flipped bit cost all events and restarted their numbers.

**Cause.** Events waited in memory after their change was durable. The reported condition was only in memory. Every mix that was
first seen in a final state counted as history. All events shared one file and one checksum, and the position was written
without a sync.

**Fix.** Events are records of the store. One about a mix is in the same batch as the mix's record, with a copy of that record,
from which the event loop derives the message later: the explanation needs the runner's lock, which the writer holds. The
reported condition is in one batch with its events. An event is listed only after a sync. A new final record is history only
until the coordinator's list has been copied once. The hook's position is a synced record, a missing one means 0, and no event
beyond it is pruned. The old files are imported once. A second file with a checksum per event was rejected: it could not be
atomic with the mix's record.

**Test.** `TestEventOfADurableChangeOutlastsAPowerLoss`, `TestConditionIsComparedAcrossRestarts`,
`TestEndWhileStoppedIsAnEventButHistoryIsNot`, `TestHookReceivesTheEventsThatARestartInterrupted`,
`TestEventsAreKeptUntilTheHookHasReceivedThem`, `TestDamagedBitCostsAtMostItsEvent`, `TestFilesOfFormatVersion1AreImported`. The
script of agent/11 damaged the old file, so it was rerun with the bit flipped in the store. A copy that flips it in whichever of the
two exists passes after 669826f, and fails on 178d49d.

**Cost.** Two new key prefixes in the store's version 3, and one fsync per delivered event. A problem that lasts across a
restart is no longer reported again unless its text differs.
