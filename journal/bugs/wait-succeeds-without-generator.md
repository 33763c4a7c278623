# `mix status --wait` exited with 0 for a mix without a generator

A lead of a review (by a model).

- **How it showed.** After a restore of the cluster and a loss of `state/`, a rebuilt mix whose generator could not be trained again gave exit status 0.
- **Cause.** The command read only the state.
- **Fix.** `LocalMix.is_generator_unrecoverable` gives exit status 3. A generator that the agent is still trying to train gives 0.
- **Test.** `TestWaitFailsIfTheGeneratorCannotBeTrainedAgain`.
