# studio policy claimed exceptions that did not exist

admin/12, found by an independent tester (a model).

- **How it showed.** It printed "except for a style that turns it on" right after ending every such exception.
- **Cause.** The text was fixed, whatever the policy.
- **Fix.** The response lists the exceptions, and the command names them.
- **Cost.** None.
- **Tests.** `TestAllowingOfflineUseKeepsTheRestrictionOfOneStyle`.
