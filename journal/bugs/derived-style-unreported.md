# `studio uses` omitted a derived style after a restore

consent/12. Found by an independent tester (a model).

- **Symptom.** After a restore, no mix was listed for the default style's photos, although a mix had used a style whose training
  started from them.
- **Cause.** A rebuilt record was matched only against the pairs of the mix's own style.
- **Fix.** A record whose revisions are missing or incomplete matches every style, and the command says so. It is incomplete if the
  coordinator reports a revision, an upload or a contribution count that the record cannot explain. Keeping derivations
  in `identity/` would not help after the restore of an older backup.
- **Test.** `TestRebuiltRecordIsListedForEveryStyleThatMayHaveShapedIt`.
- **Cost.** Such a mix is also listed for pairs that it did not use.
