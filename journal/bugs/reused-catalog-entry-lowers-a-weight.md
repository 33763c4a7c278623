# A refresh kept a share that the partner's terms no longer lowered

**Found by** a tester (a model), on real processes.

**How it showed.** Just after a partner had raised `--max-share` from 25% to 60%, a refresh had 25% instead of the requested 50%, in 3 of 3 runs. Its explanation blamed the terms of 60%.

**Cause.** The plan used a catalogue entry that is reused for 1 ms per byte, and the coordinator checks only that no share is too high.

**Fix.** A plan that lowers a weight reads the entries again.

**Cost.** Such a request takes one more round trip.

**Test.** `TestReusedCatalogEntryLowersNoWeight`
