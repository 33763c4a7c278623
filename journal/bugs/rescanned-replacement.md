# A merge withdraws a style whose replacement both homes have scanned (rescanned-replacement, open)

Found by a tester (a model), on real processes.

- **How it showed.** While the standby was off, the owner replaced a style's pairs and shared it again. The promoted standby scanned the same replacement. Partners kept drawing the style until the first home
  returned and merged, and then it was private. With 2f407166 it stayed shared, and so it does if the owner repeats `studio share` before the merge, as the status advises.
- **Cause.** The stale home's scan records a withdrawal, which only its report omits, because the pairs are in the coordinator's sample. The merged log applies that record after the owner's sharing.
- **Not fixed, and not attempted.** The log does not say which withdrawals a report has omitted, and a scan that has found other pairs under the same generation must still withdraw the style.
  A home of 2f407166 would also derive another policy from the same log. The error is toward less sharing.
- **Test.** `TestKnownBugMergeWithdrawsAStyleWhoseReplacementBothHomesHaveScanned`.
