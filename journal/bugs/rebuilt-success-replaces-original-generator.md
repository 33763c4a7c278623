# A rebuilt success hid or replaced the original generator

review7-home/01 and review7-home/02, found by an independent tester (a model). The first was a regression of 472656c that 5428ad4 had left.

- **How it showed.** After a restore of the cluster and a loss of the store, the agent rebuilt a success from `ended-mixes-1`. With unknown drops,
  `studio restore` then made it train a vetoed style over the restored file. With known drops, it trained before the restore, which kept that
  generator. An intact file was reported as absent.
- **Cause.** A rebuilt status counted as much as a reported one, and `recovery_error`, which a restore clears, was the only guard.
- **Fix.** The invariant: a rebuilt success is never trained, and any direct record supersedes it. `is_success_rebuilt` marks it.
  `recoverRebuiltRecord` is its whole recovery, and takes the status from the generator's file. A backup's reported success replaces it at any version.
- **Same kind.** A restore kept a generator from before a drop instead of the backup's later one of the same version.
- **Rejected by reasoning.** Guarding only unknown drops: a generator that is trained again would still replace the backup's original.
- **Cost.** Without the file or a backup, such a mix has no generator, even if the cluster's backup has all heads. The file is read under the runner's mutex.
- **Remainders.** See generator-between-drops.md and restore-keeps-retrained-generator.md.
- **Tests.** `TestRebuiltSuccessIsNotTrainedAndTakesTheOriginalGenerator`, `TestRebuiltRecordTakesAGeneratorUnlessItPrecedesADrop`,
  `TestGeneratorFromAfterADropSupersedesOneFromBeforeIt`.
