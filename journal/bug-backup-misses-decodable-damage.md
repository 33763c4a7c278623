# A backup does not find damage of an identity file that still decodes (open)

decodable-damage. Found by a model that reviewed the earlier fixes.

- **How it shows.** One changed bit in a name or a value of a JSON file is archived, and the command exits with 0.
- **Cause.** These files have no checksum. Adding one changes every identity format and forbids repairs by hand, and was not tried.
- **Test.** `TestKnownBugBackupMissesDamageThatStillDecodes`, an expected failure.
