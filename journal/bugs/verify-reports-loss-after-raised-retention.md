# `verify` reported an expired mix as lost after the retention was raised again

review-second/03, found by an independent tester (a model). A mix expired under a short receipt retention while its studios were offline, and
the administrator restored the default before they returned. `verify` reported `lost-delta`.

The session sent the current retention, and the checker took it for the one under which the mix had expired. A node now sends the shortest
retention so far. It reads this from the audit trail, which holds every change of the settings, so no rule of `Apply` and no format changes.
Each node reads each event once, and only for a session that has an unknown mix. Test: `TestUnknownMixIsReportedWithTheShortestRetentionSoFar`.

The cost: on a cluster that once had a short retention, this one rule reports a forgotten mix only within that short time.
