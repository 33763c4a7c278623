# Event numbers started again after a restore

A lead of an independent tester (a model).

- **Symptom.** After `studio restore` or the loss of `state/`, events began at 1. A script that had read up to 3 missed the first three.
- **Cause.** The counter was only in the store. Adding it to backups would still repeat the numbers after the backup.
- **Fix.** A restored store, and a new one in a home that has run before, continue from the time in milliseconds.
- **Test.** `TestEventNumbersDoNotRepeatAfterARestoreOrLostState`.
- **Cost.** The numbers have 13 digits from then on. An older copy of `state/` still continues from its own counter (K11).
