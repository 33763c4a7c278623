# `style remove` gave a private style's pairs to the shared default style (studio/06)

- **Found by** an independent tester (a model).
- **Symptom.** A directory was taken from a private definition by `style add`. After `style remove`, its pairs were in the default
  style, and were uploaded.
- **Cause.** `style add` deleted the line from the earlier definition, and nothing recorded that.
- **Fix.** The membership file records the taken lines, and `style remove` writes them back. If such a line has been edited since,
  the pairs are assigned to the earlier style, and so are held back from a wider one.
- **Test.** `TestRemovedStyleReturnsItsPairsToTheDefinitionThatHadThem`.
- **Cost.** None. A definition that an earlier release wrote has no such record, and only the guard of `--allow-wider-sharing`.
