# Commands succeeded although their restriction was not in force

sharing/07 and unrefused-agent, found by independent testers (models).

- **How it showed.** During an outage, `style add` printed the pairs as private while their deposit served, and `studio share none` exited with 0 on a replaced agent.
- **Cause.** Each handler and command decided by itself whether to wait and what to print.
- **Fix.** Every restriction waits for the coordinator, and a command that restricts sharing exits with 1 until that confirms it.
- **Cost.** Scripts see a failure during an outage, although the restriction is saved.
- **Tests.** `TestUnconfirmedRestrictionsFail`, which replaces the expected failure.
