# `verify` missed three kinds of loss

cluster/02, cluster/03 and cluster/04, found by an independent tester (a model).

**Symptom.** With a single node rolled back to supply a real loss, `verify` exited with 0 for a forgotten mix, for a delta that
only a partner's read lacked, and for a round that was refused with its quorum after an earlier drop.

**Cause.** Histories did not record `unknown_mixes`. The rule accepted only the uploader's own reads, and used the quorum of the
whole cohort.

**Fix.** History format 3 records an unknown mix, and `lost-delta` covers it. Every studio's reads count. The quorum is that of
the members that can have been active.

**Test.** `TestLossesThatOnlyOtherEvidenceShowsAreReported`.
