# A logged partial state without its drops trained a vetoed style

review6-home/02, found by an independent tester (a model). It was a regression of 472656c.

- **How it showed.** A partner vetoed after a cluster backup that held all heads. After the restore and a loss of the requester's `state/`, with the
  second entry of `ended-mixes-1` damaged or absent, the mix read "Complete without ." and got a generator with the vetoed style.
- **Cause.** `applyEndLog` applied `partial` and allowed the training whether or not the log had the drops.
- **Fix.** Without logged drops or a current generator, the mix stays `partial`, says that its drops are unknown, and trains nothing. Such a record
  logs no drops, because the backup's may be incomplete. No generator is current for a `partial` status without a drop.
- **Same kind.** A stored generator from before the drop made `trackMix` skip the logged drops, because it passed the merged status as the reported one.
- **Rejected by reasoning.** Failing the mix: a final state would change. Requiring any dropped member: the backup may hold one of two drops.
- **Cost.** With such a log, no generator is trained even if the backup has all drops.
- **Tests.** `TestLoggedPartialStateWithoutItsDropsGivesNoGenerator`, `TestLoggedDropHidesAStoredGeneratorFromBeforeTheDrop`.
