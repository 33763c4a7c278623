# A restore skipped a placeholder whose name was added again

review10-join/07, found by an independent tester (a model). A regression of 6cdc9e8.

- **How it showed.** After the loss of `accounts.json`, a start, `account add anna` and a restore, the earlier owner stayed the designer `restored-ID`.
- **Cause.** The replacement of a placeholder had its own path, without the suffix and without the mixes of removed holders of the name.
- **Fix.** It shares both steps with the addition of an account.
- **Cost.** None.
- **Test.** `TestPlaceholderIsRestoredAfterItsNameWasAddedAgain`.
