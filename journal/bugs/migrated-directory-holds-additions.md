# One held pair held every addition after an upgrade from 88e3997

- **Found by:** `TestUpgradeKeepsHoldsAndAdmitsNewPairs`, before any release.
- **Symptom:** a new drawing in `photos` was held, because that directory also had one held pair.
- **Cause:** the migration knows no path of an assigned pair. The first scan therefore took every pair for one that was moved into its directory, which then had no drawing of its own.
- **Fix:** a pair without a recorded path belongs to the directory in which its own style finds it first.
- **Cost:** a shared pair that was copied into a held directory before the upgrade counts as drawn there, as it does in a home of 2f407166.
- **Test:** `TestMigratedPairsOwnTheirDirectory`. The upgrade test now also starts from 2f407166.
