# An agent of 2f407166 accepted a token that its successor had suspended

Found by a model that opened this release's homes with that one, on real processes.

- **How it showed.** A home was restored from before an account's removal, and suspended its tokens. An offline agent of 2f407166 in that home then served the removed account until it connected.
- **Cause.** That release deletes such tokens. This one keeps them beside a record in a new table, which that release ignores.
- **Fix.** A line with such a record has format version 5, so that release refuses the home. Other homes keep version 4.
- **Cost.** Such a home cannot be downgraded. A standby of 2f407166 gets the record without the version, but acts only after it has reached the coordinator.
- **Test.** `TestOnlyASuspensionMakesAFileUnreadableForThePreviousRelease`.
