# `cluster recover` trusted a leader without a quorum (review-replica/05)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** Within 3 s of the second failure, the command exited 0 with "needs no recovery", and the cluster kept waiting.
- **Cause.** It sufficed that one node named a leader.
- **Fix.** A linearizable read must confirm the leader. Otherwise the command asks the nodes again, for up to 30 s.
- **Test.** `TestPlanDoesNotTrustALeaderWithoutAQuorum`.
- **Cost.** About 4 s in that case.

A second independent tester (a model) found the same bug as review-promises/01.
