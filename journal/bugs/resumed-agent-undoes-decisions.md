# A resumed laptop undid its successor's decisions

- **Found by** an independent tester (a model).
- **Symptom.** A style that the owner had shared on the successor became private, and released pairs were held again.
- **Cause.** The laptop scanned with its outdated log, and its automatic restrictions merged after the successor's widenings.
- **Fix.** A scan confirms the lease before it records a change. Without that, it records only the pairs that have left a continuing style, and pauses the
  training.
- **Cost.** One round trip to the standby per scan that changes the log.
- **Left.** A restriction that was stored with a confirmed lease, in the second before the machine slept, still merges late.
- **Tests.** `TestScanWithoutALeaseRecordsOnlyDeletions`.
