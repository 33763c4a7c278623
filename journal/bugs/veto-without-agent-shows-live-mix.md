# After a veto without an agent, the restarted agent showed the failed mix as waiting

**Found by** a tester (a model), in the [check of grants](../promise-check-grants.md).

**How it showed.** `studio veto` in a stopped home printed the mix as failed. An agent that then started without the coordinator showed it as waiting, and the veto as unconfirmed. It also lacked a
drop from a mix that continued, and an end that the command had reported as an error.

**Cause.** The command stored the decision, but not the coordinator's response that it showed. It cannot open the store, which needs free disk space.

**Fix.** It stores the response in the table `deferred_mix_responses`, which the next agent records before it serves. A summary would have been shorter, but its merge emits no event.
On a full disk the veto still succeeds, and the response is not stored (full-disk-veto). Storing it in the reserve of 128 KiB was rejected, because a later withdrawal may need that space.

**Test.** `TestRestartedAgentShowsWhatAVetoWithoutItHasShown`.
