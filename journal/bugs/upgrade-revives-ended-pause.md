# An upgrade revived a pause that had ended

Found by an independent tester (a model).

- **How it showed.** An upgraded home paused the studio, a home of 2f407166 resumed it, and that home was paused after its upgrade.
- **Cause.** The earlier release does not update the new record of the pause, and an agent ended no pause that only its limits had.
- **Fix.** Once the decision log has a resume, it alone decides at each start.
- **Cost.** None.
- **Test.** `TestResumeThatOnlyTheLogHasEndsThePause`.
