# A studio that had left wrote no scheduled backup after the upgrade

Found by an independent tester (a model).

- **How it showed.** Its status said that it may be a copy.
- **Cause.** A new series needs a session, which such a studio never gets.
- **Fix.** The coordinator's answer that the studio has left admits the series, except in a restored copy.
- **Cost.** A file-level copy of such a home writes backups too, in its own series.
- **Tests.** `TestStudioThatHasLeftBeginsASeriesOfBackups`.
