# An older or damaged end log hid the holder of a lost mix

review10-home/02, found by an independent tester (a model). A part is open.

- **How it showed.** The cluster and the home returned to a time before a mix, or `state/` was lost and the mix's entry in `ended-mixes-1` damaged.
  After a second mix of the same requester, `studio uses --style flats` named no holder.
- **Cause.** The log's marker showed when it began, and not that it had every later entry.
- **Fix.** A damaged or truncated entry removes the marker. If the coordinator reports a holder that neither the records nor the log can explain,
  the marker takes the value 2, which counts as a lost head.
- **Cost.** On a restored cluster, either fault gives the notice permanently, and each copy of the list reads the records up to twice more.
- **Open.** If the holder also has a recorded head when the older home first copies the list, nothing shows the lost mix: the roster has holders
  without styles or counts. A fix needs those in the roster, and was not attempted.
- **Tests.** `TestOlderEndLogDoesNotHideTheHolderOfALostMix`, `TestDamagedEndLogDoesNotHideTheHolderOfALostMix`,
  `TestKnownBugOlderEndLogHidesALostMixOfARecordedHolder`.
