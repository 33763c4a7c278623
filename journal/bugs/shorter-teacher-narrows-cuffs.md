# A shorter training of the teacher narrowed cuffs

Found by the developer (a model) who shortened it, on one seed, and confirmed by another on four. No release had it.

- **How it showed.** With 859 pairs, cuffs were narrower and ragged, and their style distance rose from 0.035 to 0.046.
- **Cause.** The teacher used at most 512 pairs instead of 768, and 4,048 steps instead of 6,000.
- **Fix.** Both were restored, which gives 0.040. [The speed entry](../one-time-training-speed.md#the-pairs-and-steps-were-restored) has all figures, and those of dots, which stay worse.
- **Cost.** 89 CPU-seconds instead of 65.
- **Test.** `TestFirstTrainingHasItsMeasuredPairAndStepCounts` only pins the schedule. The quality itself needs many full trainings.
