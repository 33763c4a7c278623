# After a veto without an agent, the restarted agent showed the failed mix as waiting

**Found by** a tester (a model), in the [check of grants](../promise-check-grants.md).

**How it showed.** `studio veto` in a stopped home printed the mix as failed. An agent that then started without the coordinator showed it as waiting, and the veto as unconfirmed. It also lacked a
drop from a mix that continued, and an end that the command had reported as an error.

**Cause.** The command stored the decision, but not the coordinator's response that it showed. It cannot open the store, which needs free disk space.

**Fix.** It stores the response in the table `deferred_mix_responses`, which the next agent records before it serves. A summary would have been shorter, but its merge emits no event.

**Second fix (full-disk-veto).** On a full disk the veto succeeded, and the response was not stored. Storing it in the reserve of 128 KiB was rejected, because a later withdrawal may need that space.
A record file now has a second reserve of 64 KiB, which ordinary writes leave to responses and restrictions. On a full ext4 image, with the files cut to the size at which ordinary writes fail, the next
agent showed 2 of 3 vetoed mixes as waiting before, and none afterwards.

**Cost.** 64 KiB in each of the two record files.

**What remains.** Of 60 vetoes of mixes of two studios on that image, the first 40 stored their responses. The command warns from then on.

**Tests.** `TestRestartedAgentShowsWhatAVetoWithoutItHasShown`, and `TestFullDiskKeepsALimitedNumberOfResponsesToVetoes`, which ends with the expected failure.
