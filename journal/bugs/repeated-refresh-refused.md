# A repeated refresh with one ID was refused

agent/14, found by an independent tester (a model).

**Symptom.** For some blends of two own styles, the second `mix refresh NAME --id X` said that the ID belongs to another request.

**Cause.** The second call normalized the new mix's weights again, and the comparison of doubles was exact.

**Fix.** A call that finds its own result returns it. Own weights are compared within 1e-9.

**Test.** `TestRepeatedRefreshWithOneIDReturnsOneMix`.
