# A late plan erased the error of the form for a new mix

late-plan, found by a developer (a model) who read the page's code for reasons why `TestTypedShareIsParsedOrBlocksTheMix` could fail now and then.

**Symptom.** "Start mixing" did nothing and showed no reason, if the `PlanMix` of an earlier change answered after the submission had failed. The
test then waits for an error that is gone. It passed 100 of 100 runs under load before the fix, so only a held response showed the race.

**Cause.** The plan and the submission write to one element, and the last response won.

**Fix.** From a submission until the next change, only the submission writes there. It requests its own plan.

**Test.** `TestLatePlanKeepsTheErrorOfASubmission`. **Cost.** None.
