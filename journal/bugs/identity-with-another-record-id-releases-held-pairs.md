# An `identity/` with another record ID released held pairs

A lead of a model, confirmed by a test of the package.

- **How it showed.** A studio started a new home, and later put back the `identity/` of its earlier one. Pairs that had become private in the new home entered the shared default style.
- **Cause.** The copies in `state/` counted only if the membership had the same record ID. Otherwise they were overwritten.
- **Fix.** Records with different IDs are merged at the start and at a restore: the definitions keep the lines of both, and the memberships are merged as a backup's is.
- **Cost.** A pair on which the two disagree needs a release to enter a shared style.
- **Test.** `TestIdentityDirectoryWithAnotherRecordIDReleasesNoPair`.
