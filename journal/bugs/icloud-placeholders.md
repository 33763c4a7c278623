# iCloud's placeholders counted as deleted pairs

Found by an independent tester (a model).

**How it showed.** With 40 of 120 pairs evicted, `dataset check` reported nothing, and the agent trained again without them.

**Cause.** `.NAME.png.icloud` was ignored like any hidden file.

**Fix.** It is paired under the image's name, and reading it fails. So it is reported, and pauses its style like an unreadable file.

**Cost.** The style's deposit ends until the files are downloaded.

**Tests.** `TestPlaceholderPausesItsStyle`.
