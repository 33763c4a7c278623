# An owner shows a false report of a lost mix as a fact (false-report, open)

Found by an independent tester (a model).

**How it showed.** After a restore, a faulty client reported mixes that had never existed. An owner who had never shared its style got the event `style_delivered` for each, and listed that studio as a holder.

**Cause.** Only the requester vouches for [a report](restore-loses-delivery.md), and the owner's record does not say so.

**Fix.** None was built. Ignoring a report for a style that the owner's log has never shared was rejected by reasoning: a home that was rolled back with the cluster would then hide a real delivery.
The record needs a mark that commands, events and pages show.

**Test.** `TestKnownBugOwnerRecordsAFalseReportOfALostMix` is an expected failure.
