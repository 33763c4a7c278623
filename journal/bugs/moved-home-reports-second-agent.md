# A planned move of a home was reported as a second agent

designer4/04, found by an independent tester (a model).

**Symptom.** The owner stopped the agent, moved its home to another disk and started it at once. It emitted `problem` for another agent, and
`cluster status` warned of two agents.

**Cause.** The coordinator counts a stopped agent as online for some seconds, and fences any process that is not its successor. That fence was
tentative only if the home's inode was unchanged, as after a reboot.

**Fix.** Every process that names no predecessor is tentative, so also one in a moved or restored home.

**Rejected.** Recording a clean stop in `instances.json`: it covers neither a killed agent nor a move by backup and restore.

**Tests.** `TestMovedHomeIsNoSecondAgent`. `TestOnlyARestartInTheSameDirectoryIsASuccessor` required that a copy is not tentative, and now requires
that it is. The tests of a running copy are unchanged.

**Cost.** A running copy is reported 15 s later, and one that runs for less is not. It is fenced from its first call, as before.
