# A sketch that was overwritten during a pause returned from a private copy

- **Found by** `TestNoFileChangeAddsARecipient`, at seed 1791.
- **Symptom.** A shared sketch with a private copy was overwritten, and later copied back under another name. It was held only if the agent had decoded the new files meanwhile.
- **Cause.** A sketch stays in use while the files at its path await their decoding, and a sketch in use was not judged.
- **Fix.** It is compared with the less shared styles if an earlier scan has found other files at all its paths.
- **Cost.** If those files were only saved again, the sketch needs a release.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`.
