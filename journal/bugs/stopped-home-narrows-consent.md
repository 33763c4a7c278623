# A widening in the stopped previous home withdrew the style

code/08, found by an independent tester (a model).

- **How it showed.** `studio share b,c,d` shrank the consent from `b,c` to `b`.
- **Cause.** The command never tried the successor, and committed the intersection with the home's outdated consent.
- **Fix.** It goes to the successor. Without one it commits only what the owner has stated, and finds a style that the home lacks at the coordinator.
- **Cost.** With a standby, the command first looks for an agent for 4 to 45 s.
- **Tests.** `TestOutdatedHomeCommitsOnlyTheStatedRestriction`.
