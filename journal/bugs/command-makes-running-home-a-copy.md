# `standby list` after `chown -R` made a running home a copy

Found by an independent tester (a model), on real processes, in [an unreleased change](changed-attributes-make-a-copy.md).

- **How it showed.** After `chown -R` of the running agent's home and `studio standby list`, the list no longer marked that home. At its next start it was a copy, and needed a promotion.
  The command had to follow within a second, or at any time before `standby add`.
- **Cause.** The command took the changed stamp for a restore, and replaced the ID's file before the home's process had stored the alias. Without a standby, that process never did.
- **Fix.** The process updates a stamp with changed attributes also without a standby, and a command waits up to 3 s for that.
  Testing the home's lock instead was rejected: an agent that starts at that moment would fail.
- **Cost.** One `stat` per second in a studio without a standby. The first `standby list` or `promote` in a home that was restored in place takes 3 s longer.
- **Test.** `TestCommandAfterAChangeOfAttributesKeepsTheIDOfARunningHome`.
