# After a rollback, an outdated original could hide the takeover of its copy (R9)

Found by a developer (a model), with the seeded test of the lease.

**How it showed.** A copy of the standby was synchronized and took over. After a rollback, its original and the former agent reported, and the copy's writes were missing.

**Cause.** A report counted for a key, whichever directory had made it.

**Fix.** The holder reports only beside the directory that could have taken over, or once that follows it again. That directory replaces an older report of its key.

**Cost.** While that directory is absent, the studio needs `standby promote`.

**Test.** `TestOutdatedOriginalDoesNotHideTheTakeoverOfItsCopy`. [The design](../lease-after-rollback.md) has the numbers.
