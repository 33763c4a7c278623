# A snapshot started again whenever its sender was elected again

ID: replica/09. Found by an independent tester (a model).

A transfer of 15 s took 50 s or never ended while the other follower paused now and then. A new term resets Raft's progress, so the
leader began a second transfer, and the two ended each other.

The sender now keeps one transfer per peer, and reports its result for the current progress. Only a new Raft ID or address of the
peer replaces it.

Test: `TestRepeatedRequestDoesNotRestartASnapshot`. The fix costs nothing.
