# A suggested `style release` released other pairs (guards/03)

- **Found by** an independent tester (a model).
- **Symptom.** The shell expanded `"photos/$sale"` to `photos/`.
- **Cause.** The path had Go's quoting.
- **Fix.** `shell.QuoteArgument` quotes each suggested path and unvalidated name. A message suggests no directory that also has other held pairs of its style.
- **Cost.** The quoting is that of POSIX shells.
- **Test.** `TestSuggestedReleaseIsQuotedForTheShell`, `TestShellPassesAQuotedArgumentUnchanged`.
