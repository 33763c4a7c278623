# A damaged format_version was reported as a newer format

operator10/07, found by an independent tester (a model).

- **How it showed.** After one flipped bit in `accounts.json`, the agent advised only to install a newer release.
- **Cause.** `jsonfile.ReadFile` refused the version before it verified the checksum.
- **Fix.** The error also reports a checksum mismatch, and then advises a restore first.
- **Rejected, untried.** Returning `ErrChecksumMismatch`. Some readers replace a damaged file, and a newer format may have another checksum.
- **Cost.** None.
- **Test.** `TestNewerFormatVersionReportsAChecksumMismatch`.
