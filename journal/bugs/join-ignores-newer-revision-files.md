# A join overwrote one newer file, and failed on another after replacing the key

operator6/02, found by an independent tester (a model). The fix in d62a146 was incomplete.

- **How it showed.** `studio join` overwrote an `expected-revisions.json` of a newer format. After a restore of the cluster, it failed on a newer
  `revisions-*.json` when the coordinator had already replaced the key.
- **Cause.** The check before the enrollment read neither file.
- **Fix.** It checks their format versions. The join still replaces or renames a damaged one.
- **Cost.** The join reads each style's history once more.
- **Test.** Two further cases of `TestJoinRefusesAnUnreadableFileBeforeItUsesTheInvitation`.
