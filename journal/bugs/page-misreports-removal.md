# The page told a removed studio that the consortium would learn of its change

Found by an independent tester (a model).

- **How it showed.** A removed studio's save of its sharing read "The consortium learns of it when the connection is back".
- **Cause.** Only `studio share` read `is_studio_removed`.
- **Fix.** The page reads it too.
- **Test.** `TestSharingFormTellsARemovedStudioThatItSharesNothing`.
