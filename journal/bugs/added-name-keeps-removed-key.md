# `cluster add` left the key of a removed node of that name valid

**IDs:** review-operator/02. **Found by** an independent tester (a model).

**How it showed.** A named administrator removed a stolen node, and the original home added the name again. The revocation was then
refused, and the stolen home joined as a voter.

**Cause.** Only the home that had removed the node knew that a revocation was due.

**Fix.** Every admission first revokes the name. A revocation also closes a node's outbound peer connections now, not only the inbound ones.

**Tests.** `TestAdditionRevokesANamesakeThatAnotherHomeRemoved`, `TestRevocationOfANodeClosesOutboundPeerConnections`.

**Cost.** Each addition records a `revoke` of a certificate and makes the peers reconnect. Feature level 1 has no revocations, so a name
that another home has removed and that is reused at that level needs a `cluster replace` after the upgrade.
