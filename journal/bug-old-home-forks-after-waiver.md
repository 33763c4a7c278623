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

**Test.** The expected failure `TestKnownBugWholeHomeFromBeforeAWaiverServesWithTheMissingNode`.
