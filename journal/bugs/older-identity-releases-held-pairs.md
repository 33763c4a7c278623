# An older `identity/` released held pairs

review2-backup/02, found by an independent tester (a model).

- **How it showed.** `identity/` was put back from a file copy. 80 held pairs trained the shared style, and the later record in `state/` was overwritten.
- **Cause.** The copies in `state/` replaced only missing records.
- **Fix.** At the start and at a restore, both copies replace the records if the membership's copy has the same ID and a higher write count.
- **Test.** `TestOlderIdentityDirectoryReleasesNoPair`.
- **Cost.** The start reads the membership twice more.
