# A trainer that died before its first heartbeat counted as attached

unrenewed-lease, a lead of an independent tester (a model), which the test below reproduced.

**Symptom.** Such a trainer counted as attached for at least 100 s, so the owner had no problem event and the mix no pause.

**Cause.** The agent sees a trainer's death as the end of an open call. Between `AcquireTask` and the first `RenewLease` there is none, and a
silent lease is kept until the round timeout unless another trainer waits.

**Fix.** A lease that has had no renewal in its first 30 s does not count as an attached slot. It is kept, so a trainer that was only slow loses
no work. The Python package sends the first renewal before it calls the trainer.

**Rejected.** Detaching after any silence would pause the mixes of a healthy trainer that holds the GIL. The end of the connection says nothing,
because the Python package opens one per call.

**Left.** A trainer that is killed while it is frozen, or between two renewals, cannot be told from a frozen one until the round timeout.

**Tests.** `TestHolderOfALeaseThatWasNeverRenewedIsNotAttached` and `test_first_renewal_is_sent_before_the_trainer_can_take_the_gil`.

**Cost.** Each Python task starts one loopback request later. A trainer that never renews pauses its mixes in a task of over 30 s.
