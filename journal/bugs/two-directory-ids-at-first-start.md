# A command beside a home's first start made that home a copy

**Found by** a developer (a model), in 2 of 9 runs of a script that polled `studio standby list` while the new standby started.

**How it showed.** The standby was in sync, but the list never marked it as this home. Its process had another directory ID than the directory, so its next start would have counted as a copy.

**Cause.** Both processes found `state/directory-id` missing, and the second replaced the first's file. The renewal after a restored stamp had the same race.

**Fix.** The creation and the renewal hold a file lock, and check again under it.

**Test.** `TestConcurrentCallersAgreeOnANewDirectoryID`.
