# An unreadable subdirectory counted as a deletion (studio/11)

- **Found by** an independent tester (a model).
- **Symptom.** While a linked file server was absent, the style was trained again on a quarter of its pairs, and its mix
  completed.
- **Cause.** A read error below the root was only a file problem, so the import recorded the pairs as deleted.
- **Fix.** The import fails, and the style pauses with that reason, while a directory in which the last import found pairs cannot
  be read on either side.
- **Test.** `TestUnreadableDirectoryPausesItsStyleUntilFixedOrRemoved`.
- **Cost.** After deleting a link's target, the owner must also remove the link. A style whose training started from the paused
  one waits too.
