# The revocation of one node disconnected the nodes whose certificates had expired

A lead of an independent tester (a model), reproduced with three nodes in one process. Another independent tester (a model) found it as
load5/03: `cluster add` stopped a cluster with two expired certificates of three.

**How it showed.** All three certificates had expired, and the nodes kept their quorum on open connections. After
`cluster certificate revoke node former`, they could commit nothing. `cluster add` revokes a name too.

**Cause.** A node revocation closed every peer connection, and no handshake accepts an expired certificate.

**Fix.** The transport records each connection's verified certificate. A connection stays open if the list does not cover its peer and
either certificate has expired.

**Rejected by reasoning.** Closing only the revoked peer's connections: the other handshakes spread a list that the log does not hold.

**Tests.** `TestRevocationOfAFormerNodeKeepsTheQuorumOfExpiredNodes`, `TestRevocationKeepsOnlyAnUncoveredExpiredPeerConnected`.

On separate processes, 9419890 also stopped at `cluster certificate revoke node` and at a repeated `cluster remove`. With the fix, those two and
`cluster add` exit with 0, and the cluster serves.

**Cost.** Across such a connection, the list arrives only through the log. An agent still reconnects after a node revocation, so it needs a
node with a valid certificate, as after any other disconnection.
