# A shorter training of the teacher narrowed cuffs

Found by the developer (a model) who shortened it, on one seed, and confirmed by another on four. No release had it.

- **How it showed.** With 859 pairs, cuffs were narrower and ragged, and their style distance rose from 0.035 to 0.046.
- **Cause.** The teacher used at most 512 pairs instead of 768, and 4,048 steps instead of 6,000.
- **Fix.** Both were restored, which gives 0.040. [The speed entry](../one-time-training-speed.md#the-pairs-and-steps-were-restored) has all figures, and those of dots, which stay worse.
- **Correction.** An agent samples 256 pairs for a color model, so its trainings get only the restored steps. The limit of 768 pairs applies to the lab's tools, and to a sample that has
  doubled twice for unusable pairs. For studios, the relevant figures are those with 205 pairs: 0.046 with the shorter schedule, 0.043 now and 0.041 before it.
- **Cost.** 89 CPU-seconds instead of 65.
- **Test.** `TestFirstTrainingHasItsMeasuredPairAndStepCounts` only pins the schedule. The quality itself needs many full trainings.
