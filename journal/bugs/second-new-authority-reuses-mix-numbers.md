# A second `restore --new-authority` reused the first one's mix numbers

**ID:** operator3/05, a regression since 178d49d. **Found by** an independent tester (a model).

**How it showed.** After a restore of the wrong backup and then of the right one, both clusters began at 60001, and the agents failed each mix
with a repeated number.

**Cause.** A roster of another authority was ignored whole.

**Fix.** Its restore count and last mix number apply, as the number already does in a recovery. Both can only skip numbers.

**Test.** `TestSecondNewAuthorityReusesNoMixNumber`.

**Cost.** A trial's roster beside the backup skips numbers too. Without the first attempt's roster, the restore cannot know its numbers.
