# `mix status --wait` never ended for a removed studio's lost generator

review10-home/01, found by an independent tester (a model). The hang is a regression of wait-during-retraining.md.

- **How it showed.** After `studio leave` and damage to a generator, the command kept waiting and said that the agent was training it again.
- **Cause.** The mix's view ignored that the coordinator refuses the studio, which therefore cannot download the weights.
- **Fix.** While the session is refused as removed, a lost generator with partners is unrecoverable. Any other refusal, such as a revoked key,
  is named, and the command waits for the owner to resolve it.
- **Same kind.** An agent of 178d49d lacks `is_generator_unrecoverable`, so the command also recognizes that release's explanation.
- **Rejected by reasoning.** Storing the removal as the mix's recovery error: it would outlast a new join.
- **Cost.** A training that had its weights before the removal is reported as impossible until it ends.
- **Tests.** `TestWaitFailsForALostGeneratorOfARemovedStudio`, `TestUnrecoverableGeneratorOfAnEarlierReleaseIsNotPending`.
