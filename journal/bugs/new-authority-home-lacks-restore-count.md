# The home of a new authority had no record of its restore

operator10/05, found by an independent tester (a model).

- **How it showed.** The new administrator's home was copied before its first command. A later restore with that copy repeated mix numbers.
- **Cause.** The home had no roster or revocation list yet, and its profile lacked `restore_count`.
- **Fix.** The restore stores that count in the profile of the home that it creates.
- **Cost.** None.
- **Test.** `TestNewAuthorityRecordsItsRestoreInTheNewHome`.
