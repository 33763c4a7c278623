# A restore kept a retrained generator instead of the original

retrained-generator, the remainder of review7-home/01, found by an independent tester (a model).

- **How it showed.** The agent had trained a lost generator again. `studio restore` kept that one, which draws other sketches.
- **Cause.** The restore compared only versions, members and own styles.
- **Fix.** A generator's file has the record that it was trained from, which is live for an original and a success for a replacement. An original
  replaces a replacement with the same version and members, and the mix's record takes the restored file's description. No format changes.
- **Cost.** After the restore, sketches of the replacement cannot be drawn again.
- **Test.** `TestRestoreReplacesARetrainedGeneratorWithTheOriginal`.
