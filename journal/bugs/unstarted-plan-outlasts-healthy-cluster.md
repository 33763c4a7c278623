# A plan that never started later rolled back six of seven nodes

review10-core/03, found by an independent tester (a model). A regression of [the stored acceptance](accepted-replacement-leaves-no-evidence.md).

**How it showed.** Source lost its disk at the prompt, and the command changed no node. All seven became healthy. A later recovery by six
warned falsely, and failed the running mix.

**Cause.** Only a ping under Source's old Raft ID resolved the record, and a readmitted node has a new one.

**Fix.** A node also deletes the record once it and all other members serve in the same membership of an earlier epoch, beyond the plan's index.
No member then holds an entry of the plan, so a later recovery cannot lose one. The plan's term stays in `accepted-term-TERM`.

**Rejected.** Deleting it once the membership lacks Source's ID. Source may have written with another voter, which is down and still has the writes.

**Cost.** None at run time without a record. If Source has lost its disk, the record stays while any member is down.

**Tests.** `TestHealthyClusterResolvesAPlanWhoseSourceLostItsDisk`, `TestAcceptedReplacementIsNotResolvedWhileAMemberIsDown`.
