# The advice for a model that was registered again failed the waiting mix

**ID:** review4-cluster/04. **Found by** an independent tester (a model). A regression of 14ac370.

**How it showed.** A mix waited with the advice to disable the model and enable it again. Disabling made the studio leave that mix.
`studio model enable` alone changed nothing.

**Cause.** `EnableModel` returned at once for an enabled name, so only disabling could replace the copy.

**Fix.** Once a mix's model has differed from the copy, `EnableModel` downloads the model again and replaces a changed one. The studio leaves
only the live mixes that have the earlier weights, before the new file is written. The advice names that one command.

**Rejected by reasoning.** Downloading at every call: enabling an enabled model would need the coordinator, and up to 64 MiB.

**Tests.** `TestEnablingAReplacedExternalModelAgainResumesItsMix` replaces `TestMixOfAReplacedExternalModelAdvisesEnablingItAgain`, which
asserted the wrong advice. `TestReplacingAModelLeavesTheMixesThatHaveItsEarlierWeights`, `TestEnablingAnEnabledModelNeedsNoCoordinator`.

**Cost.** None.
