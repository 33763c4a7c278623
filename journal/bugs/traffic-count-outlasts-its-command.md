# A late write counted its bytes in a home that was being deleted

Found by a developer (a model), in repetitions of `TestStandbyRemoveSucceedsInTheRemovedHome` with the race detector.

- **How it showed.** 1 of 257 runs could not delete its temporary directory. The standby's state directory had a new `pending-traffic-v1` with a count of 24.
- **Cause.** Each write to a counted connection updates that file. 24 bytes are TLS's closing alert, so by inference a connection was closed in the
  background after its command or `studio.Run` had returned. Which of them it belonged to is unknown.
- **Fix.** `studio.Run`, a standby's join and the commands close their counter when they return. A closed counter touches no file, and fails the write.
- **Test.** `TestClosedCounterCreatesNoFileAndAllowsNoWrite` covers the counter. No test forces the late write.
- **Cost.** Such a connection ends without the closing alert.
