# A timed-out command undid a later restriction

Found by an independent tester (a model).

- **How it showed.** `studio share all` and `worker allow-sketches`, stalled in a tunnel, applied after a later withdrawal or denial.
- **Cause.** The first sent a tag that a repeated withdrawal leaves equal, or none. The second had no tag.
- **Fix.** The commands' client and the page send a tag of all restrictions with every request that can widen. The agent refuses such a request if the tag is outdated, and stores only the restricting part of a mixed one. `Log.Widen` checks again after it has read the commit point, because the restriction may be one that only the other home has. A first version added the tag command by command, and missed `approve`, `style release`, a mixed `policy` and the page.
- **Cost.** One more request per command, which fails if an owner restricts or shares anything at that moment. So does the first widening after another home has committed a decision that the agent has not read yet. A script's request without the tag is not checked.
- **Tests.** `TestLateWideningUndoesNoRestriction`, `TestLateWideningUndoesNoRestrictionOfEitherHome`, `TestEveryWideningIsGuardedAlsoInThePage`, `TestDelayedPermissionFromThePageUndoesNoDenial`.
