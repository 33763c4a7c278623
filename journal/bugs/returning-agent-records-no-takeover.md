# An agent that took the lease back recorded no takeover

Found by an independent tester (a model).

**How it showed.** A successor was killed within 80 ms of its takeover, and the previous agent acted again. Its ledger lacked the successor's bytes without a mark. When the successor returned as the
standby, the hook got only that home's event `takeover`.

**Cause.** Only a home that had followed the other, or was promoted, had the marker of a takeover.

**Fix.** A standby writes the marker before each request for the lease.

**Test.** `TestHomeThatTakesTheLeaseBackMarksTheTakeover`.
