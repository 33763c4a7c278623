# An account that 1dd2685 added again owns its predecessor's mixes

designer4/03, found by an independent tester (a model). **Open: the stored data cannot tell.**

**Symptom.** Under 1dd2685, an account requested a mix, was removed, and was added again. After the upgrade, the new account could change that mix.

**Cause.** 1dd2685 identifies a mix's designer by name, and stores only an account's name, role and token hash.

**Why no fix exists.** On that release, the removal and the addition changed one value in the home, the random token hash, and logged nothing.
So the home equals one in which the first account got that token and was never removed. The file's time and the order of its accounts only
show some change at some time, and a copy or a restore does not keep the time.

**Rejected.** Taking the earlier mixes from every account of format version 1: all designers would lose their own. Removing and adding was also
that release's documented way to replace a token, so the second account is often the same person.

**Remedy.** After the upgrade, remove an account whose name has passed to another person, and add it again. It then owns no earlier mix, which
was checked on the real programs.

**Test.** `TestKnownBugAccountThatTheFirstReleaseAddedAgainOwnsItsPredecessorsMix`, expected to fail.
