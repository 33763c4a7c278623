# An account that was replaced before the mixes returned passed them on

account-replaced-offline. Found by a model that reviewed the earlier fixes.

- **How it showed.** `state/` was lost. While the coordinator was unreachable, an account was removed and added again. The new one owned the
  earlier one's mixes.
- **Cause.** A request named only the account's name. The predecessor's mixes were listed from the store, which lacked them at both changes.
- **Fix.** A request has the account's ID, `designer_id`, which alone decides who owns the mix. Requests of earlier releases have none, and
  a cluster below feature level 3 drops it. For those, the predecessor's mixes are now listed from the coordinator: when the account is added
  or, failing that, before its first request to the coordinator. Until then it has no such mix of its own, so it owns none.
- **Rejected.** Comparing a mix's time with the account's: a wrong clock would take her own mixes from a designer. Refusing the addition
  offline: local mixes need no coordinator. The deferred list alone: an account that returns from a backup with a pending list would lose
  all its later mixes.
- **Tests.** `TestReplacedAccountDoesNotPassOnMixesThatReturnLater` and
  `TestLevel3StoresDesignerIDAndRefreshAndAllowsRepeats`.
- **Cost.** Adding an account waits up to 5 s for a coordinator that has just stopped answering. The coordinator and the cohort can tell two
  accounts of one name apart. Below level 3, an account that was added offline and is restored from a backup older than its first request
  does not own those later mixes. An owner can still change them.
