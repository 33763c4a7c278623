# A damaged record of a plan made the last survivor set its data aside

review10-core/05, found by an independent tester (a model). A regression of [the stored acceptance](accepted-replacement-leaves-no-evidence.md).

**How it showed.** The only survivor's `accepted-replacement-TERM.json` was truncated. It set its intact log and store aside, and
`cluster recover` advised a restore.

**Cause.** A failed checksum of that file counted as corruption of the data directory, although the file only decides about a warning.

**Fix.** The node opens, and reports the record as damaged, with the term from the file's name. A recovery whose Source predates that term warns
and retires the missing nodes. The record is deleted once the node reaches that epoch, or all members serve.

**Cost.** That warning can be false.

**Tests.** `TestDamagedRecordIsARiskUntilALogReachesItsTerm`. `TestAcceptedPlansSurviveAPowerLossAndDamageIsDetected` had required the
corruption error, and now requires the damaged record.
