# A failed mix became partial after its studio had joined again

A lead of an independent tester (a model). A regression of removed-studio-shows-failed-mixes.md, whose test asserted it.

**How it showed.** A removed studio's agent showed another studio's mix as `failed`, and after a new join as `partial`. End states are final.

**Cause.** The coordinator's final status replaced the agent's whole status.

**Fix.** The record takes the members, versions and heads from the coordinator, and keeps `failed`. Its reason names the state in which the mix
ended for the others.

**Rejected by reasoning.** Keeping the mix unfinished until its outcome is known: a studio that never joins again would wait forever.

**Test.** `TestRemovedStudioReportsItsDropAndAfterARejoinTheOutcome`, which now asserts the state, the reason and a head of the outcome.

**Cost.** For such a mix, the agent's state differs from the coordinator's.
