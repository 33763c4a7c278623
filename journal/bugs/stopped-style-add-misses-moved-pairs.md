# `style add` without an agent left the deposit of moved pairs

Found by an independent tester (a model), in an unreleased change.

- **How it showed.** With the agent off, the owner moved a client's pairs into a subdirectory and ran `studio style add` on it. The command succeeded, and a partner's first mix then drew the client's mark.
- **Cause.** A stopped home matches photos with its log by path, so it found no pair that a shared style had lost.
- **Fix.** The command ends all deposits there.
- **Later.** After the same steps in a standby's copy, the agent deposited the pairs again from its own copy, which lacked the move. If a logged pair has vanished, the command now hashes the
  style's unknown files for up to 5 s, and assigns the moved ones in the log.
- **Later still.** A pair that it had not hashed by then, or that was also edited, stayed shared while the agent's copy had it at its old path. If a studio with a standby has both an unmatched
  file in the style and a vanished pair that is not found, the command now makes that pair's style private, and fails with the reason. Assigning all vanished pairs to the new style was
  rejected: a lagging copy lacks unrelated pairs, which the client would get once that style is shared.
- **Reused paths.** A third tester (a model) put other pairs at the moved pairs' paths. The command succeeded, and a partner's next mix used the moved pairs from the agent's copy, because only a missing
  path counted as a vanished pair. With a standby, a pair has now also vanished if its files' digests, from the home's cache or from the same 5 s, are not the logged ones.
  The pairs that have taken such a path are held back until `studio style release`. Files that have no cached digest, as after a `chmod`, and are not read in time, count as vanished.
- **Overwritten paths.** A fourth tester (a model) moved shared pairs over files that the style's directory already had, or swapped the two. The style then had no new path, so the command read nothing, and a partner's
  next mix used the moved pairs from the agent's copy. With a standby, the command now also hashes the style's logged paths, within the same 5 s. One that it does not read in time counts as unchanged,
  because every definition of a large existing directory would otherwise end a sharing.
- **Cost.** Partners cannot use the other styles until the agent runs again. An unrelated deletion beside new files also ends a style's sharing, until the owner repeats it.
- **Tests.** `TestDefiningAStyleWithoutAnAgentEndsTheDepositOfMovedPairs`, `TestDefiningAStyleBesideAStandbyEndsTheSharingOfAnUnrecognizedMove`,
  `TestDefiningAStyleBesideAStandbyFindsMovedPairsWhosePathsAreReused`, `TestDefiningAStyleBesideAStandbyFindsAPairThatHasReplacedOneOfItsFiles`.
