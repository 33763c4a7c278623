# A removed standby kept the LAN key and the sealing keys (R6)

Found by a developer (a model).

**How it showed.** It could open a later head from a node's disk, and pose as the agent to workers and browsers.

**Cause.** A removal ended only its key at the coordinator.

**Fix.** It now [rotates the keys](../key-rotation.md). A worker that starts with an earlier token, and a browser with the earlier certificate, still accept the removed home, which no design can prevent.
A second fix covers the browsers, tokens and standbys that are set up after the removal.

**Cost.** Sealing keys have format 3 after a rotation. Partners of 2f407166 may ask for an approval. The page's certificate changes with a removal.

**Test.** `TestLiveMixesNeedNoApprovalAfterARemoval`, `TestDepositsServeAcrossARemovalAndThenHaveOnlyTheNewKey`, `TestOnlyThePinnedKeyEndorsesASuccessor`, `TestRunningWorkerRefusesARemovedHome`, `TestClientsFromAfterARemovalRefuseTheRemovedHome`.
