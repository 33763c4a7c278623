# An unknown revision was reported as other pairs

operator6/06, found by an independent tester (a model).

- **How it showed.** A new home joined with `--share-with all`, after the default style had been private. The style waited, and said that it had other pairs.
- **Cause.** The catalogue has no revision of a private style, and the check had one message for an unknown revision and a different one.
- **Fix.** The message says that the pairs cannot be compared. The wait stays: every join states a sharing, so that is no evidence that the owner has
  checked the files.
- **Also.** The example of `studio backup` failed on its second run, because the command overwrites no file. It now has the time in the name.
- **Cost.** None.
- **Test.** `TestUnknownExpectedRevisionClaimsNoDifferenceOfThePairs`.
