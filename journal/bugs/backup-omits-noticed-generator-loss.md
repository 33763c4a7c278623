# A backup did not name a generator whose loss the agent had noticed

Found by a model that reviewed the earlier fixes.

- **Cause.** The agent clears the record's generator when it notices the loss, and the backup checked only the records that have one.
- **Fix.** The record keeps `is_generator_lost`. Every backup names the generator until it is trained again or restored, or the mix is deleted.
- **Rejected.** Naming every complete mix without a generator: after the loss of `state/`, each backup would fail for mixes whose files this home never had.
- **Test.** `TestGeneratorOfAMixThatARestoreFailedIsReportedAsLost`.
