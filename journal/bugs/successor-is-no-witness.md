# A successor, and an agent that ran through a restore, were no witnesses (code/11, admin/02)

Found by independent testers (models).

**How it showed.** Restarted nodes beside a suspended one waited for a studio whose agent was connected.

**Cause.** Only the first home's key counted. An agent presented its pin only when the generation's text changed, and a restored cluster begins with the same one.

**Fix.** From feature level 5, either home testifies, and a studio has pinned a generation once both have. The restore sequence is part of the agent's trigger,
and a home that is not eligible keeps calling. Moving the witness with the lease was rejected: the witnesses are frozen while a node is down, which is when they matter.

**Cost.** A standby that is off delays its studio's pin. An ineligible home calls each node once a minute.

**Tests.** `TestEitherHomeTestifiesAndBothMustPin`, `TestRunningStudioPinsARestoredClusterOfTheSameGeneration`.
