# A recovery that lost writes forgot who holds a studio's style

A lead of an independent tester (a model), reproduced with three nodes in one process.

**How it showed.** The home's roster named a holder that the survivor lacked. After the recovery, `admin studio remove` listed none.
`studio leave` adds the agent's own records, so it understates only if those are lost too.

**Cause.** A restore unites the rosters' holders, and a recovery did not.

**Fix.** The command sends the holders of all its rosters, and the recovery's tick adds them before it repeats the removals. As after a
restore, `admin studio remove` says that its list lacks the holders after the newest roster.

**Test.** `TestRecoveryKeepsTheStyleHoldersThatOnlyTheHomeHasSeen`.

**Cost.** An optional field of feature level 3.
