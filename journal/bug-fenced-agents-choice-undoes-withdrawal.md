# A choice on a fenced agent undid a later withdrawal

review3-home/01, found by an independent tester (a model). Release 178d49d has it too.

- **How it showed.** `studio share all` failed on a fenced copy of a home. The acting agent then had `studio share none` confirmed, and stopped. The copy took over and shared with all, and a partner completed a mix with the style.
- **Cause.** The choices of a process that had had no session counted as later than any consent of the coordinator. A fenced process can stay in that state for any time, while another agent changes the consent.
- **Fix.** When a change fails on a fenced agent, the refused session counts as an ended one, so the comparison of revisions applies. See `Registry.RecordFencedSession`.
- **Failed attempt.** Ending the session at every fenced refusal failed `TestRestoredAgentWidensOnlyWhatItsOwnerSets`: a restored home lost its owner's offline choice, probably because it is fenced briefly after the cluster's restart.
- **Limit.** From the code: a choice that a copy accepted offline, before its first refusal, still counts until that process restarts.
- **Cost.** A widening on a fenced agent is also dropped if the other agent's change was the earlier one.
- **Test.** `TestChoiceOnAFencedAgentDoesNotUndoALaterWithdrawal`.
