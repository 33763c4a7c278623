# A successor's copy shared a deleted pair again

Found by an independent tester (a model).

**How it showed.** A cut-off agent withdrew a pair. After the merge, the successor admitted it again from its own copy.

**Cause.** A pair that the log had as absent counted as returned, although this directory had never lacked it.

**Fix.** Each home remembers the pairs that its directory has had throughout. If another home withdraws one, it is skipped and reported until it has left this directory, or `studio style adopt`.

**Cost.** About 10 bytes per pair in `state/`.

**Tests.** `TestSuccessorsCopyRevivesNoPairThatACutOffAgentHasWithdrawn`.
