# An agent reported a second agent after a reboot

false-second-agent, a lead of an independent tester (a model).

- **Symptom.** After a reboot or on a remounted volume, while the coordinator still counted the studio as online, the agent and
  `cluster status` reported a second agent.
- **Cause.** A booted disk image and a mounted snapshot differ from the original in the same two values, the boot ID and the device. So the
  agent names no predecessor and is fenced, and every fence was a conflict.
- **Fix.** If the home's inode is unchanged, the agent's claim is tentative until 15 s after its first refusal. A node fences such a claim
  without proposing it. A dead predecessor goes offline within that time, and a live one is reported afterwards.
- **Rejected.** Naming the predecessor anyway would let a disk image displace a running agent, so the wait of up to 5 s stays.
- **Tests.** `TestTentativeAgentRaisesNoConflictAndReplacesADeadOne`, `TestProcessOnAnotherDeviceNumberIsTentativeAndNoSuccessor`,
  `TestLastingFenceEndsTheTentativePeriod`.
- **Cost.** A running disk image is reported 15 s later. Nodes of earlier releases ignore the header, and record the conflict.
- **Later.** Three cases remained; see false-second-agent-after-power-loss.md.

**The promise 5 audit** failed once every start was tentative, because it had never met `Sketchmix-Tentative-Instance`. It now requires that this
header equals `Sketchmix-Instance`, which it already checks.
