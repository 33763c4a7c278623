# A timed-out command undid a later restriction

Found by an independent tester (a model).

- **How it showed.** `studio share all` and `worker allow-sketches`, stalled in a tunnel, applied after a later withdrawal or denial.
- **Cause.** The first sent a tag that a repeated withdrawal leaves equal, or none. The second had no tag.
- **Fix.** `studio share` sends the tag of the last statement with a widening. `policy`, `resume` and `allow-sketches` send a tag of all restrictions, and the agent refuses an outdated one. A `policy` that also restricts, `approve` and `style release` have no tag.
- **Cost.** One more request per command, which fails if an owner restricts anything at that moment.
- **Tests.** `TestLateWideningUndoesNoRestriction`.
