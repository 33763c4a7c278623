# An account that is replaced before the mixes return passes them on (open)

account-replaced-offline. Found by a model that reviewed the earlier fixes.

- **How it shows.** `state/` is lost. While the coordinator is unreachable, an account is removed and added again. The new one owns the earlier one's mixes.
- **Cause.** A request names only the account's name, and the store lacks those mixes at both changes.
- **Rejected.** Comparing a mix's time with the account's: a wrong clock would take her own mixes from a designer. Refusing the addition offline: local mixes need no coordinator.
- **Test.** `TestKnownBugAccountThatIsReplacedBeforeItsMixReturnsPassesItOn`, an expected failure.
