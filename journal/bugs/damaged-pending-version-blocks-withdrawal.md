# A damaged format_version in sharing-pending blocked a withdrawal

review10-join/08, found by an independent tester (a model).

- **How it showed.** After version 2 became 6, `studio share none` failed. No backup holds that file, so a restore did not help.
- **Cause.** The file counted as a newer release's, whose checksum may be computed differently.
- **Fix.** If the checksum matches with version 2 put back, the file is damaged, and counts as no choice. That shares less.
- **Rejected, untried.** Taking every mismatch as damage, which could overwrite a newer release's file.
- **Cost.** As with other damage to that file, an unconfirmed wider consent must be repeated.
- **Test.** `TestDamagedFormatVersionCountsAsNoChoice`.
