# One old home forks the cluster after a waiver (open)

review7-core/01, found by an independent tester (a model).

**How it showed.** Of nodes a, b and c, c is suspended, and the home of a is copied. `cluster recover` lets a and c write without b.
Then c is down, a starts from the copy, and b from its own disk. They serve the old state, and lose their writes when c returns.

**Cause.** A restart awaits no suspended member, because some active voter would report its resumption. A recovery resumes c without b.

**No rule on the nodes can fix it.** Compare a run without the recovery, in which a and b merely restart while c is suspended and down.
In both runs they have the same files, because b was down during the recovery and the copy predates it, and neither hears from c. They must serve in
that run (B4), so they serve in both. A Replacement instead of the waiver changes nothing: only a and c would store that b is retired.
The alternatives are to await suspended nodes at each restart, which breaks B4, or to refuse this recovery, which breaks B10.
If only `state/` is restored, the nodes wait.

**A second attempt** looked for evidence outside a and b, and ended without code.

| Idea | Why it fails |
|---|---|
| Store the acceptance on a, even outside `state/` | The copy of the home replaces it. The files `accepted-*` are lost in this way. |
| Resume c only once b has returned | a and c then have no quorum, so the recovery has no effect. |
| Let b wait after a long downtime | A long power loss during a suspension looks the same, and the fork needs no delay. |
| Clients send the highest epoch that they have seen | A client that missed the recovery still gets stale reads and loses its writes. |

The command now prints the precaution for such a plan too. That is no fix.

**A renewal widened the waiver.** Each `StartRecovery` counted every survivor that was inactive at that moment. The command renews for up to
30 s after the cluster serves, so it covered a survivor that was active in the plan and suspended in the new epoch, whose report a restart
does not await. Once a node has applied an entry of the new leader, a renewal now counts only survivors that the plan shows as inactive.
That costs no availability: a suspension commits only with an active majority of others. A survivor that was inactive in the plan, resumed and
suspended again still counts while the command runs. `TestRenewedWaiverCountsNoSurvivorThatWasActiveInThePlan` fails without the change.
This was not reproduced on processes.

**Test.** The expected failure `TestKnownBugWholeHomeFromBeforeAWaiverServesWithTheMissingNode`.
