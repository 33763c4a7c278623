# The lease accepted any key fingerprint, and a counter that wraps

Found by an independent tester (a model).

**How it showed.** A faulty agent added a standby whose fingerprint had 1 or 3,000 bytes, or was enrolled already. By reading, a report of 2^64 - 1 wrapped the counter.

**Cause.** Neither value was checked.

**Fix.** From feature level 5, the fingerprint has 32 bytes and is not in use, and a report raises the counter to at most 2^62.

**Cost.** An addition visits each studio once, in memory.

**Test.** `TestLeaseRefusesAMalformedKeyAndAWrappingCounter`.
