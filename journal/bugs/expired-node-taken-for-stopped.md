# A node with an expired certificate was taken for a stopped one

**IDs:** operator3/01, operator3/02. **Found by** an independent tester (a model).

**How it showed.** Such nodes keep serving their open connections. `cluster status` advised `cluster recover`, which listed them as missing, and
the majority's completed mixes were lost. `cluster restore` succeeded beside them and never stopped them, so a revoked studio completed a mix.

**Cause.** Every probe except that of `cluster renew` treated a failed handshake as no answer.

**Fix.** The probes of the status, the recovery and the restore, and the exchange of revocation lists, ignore the validity period. They still
verify the authority and the name. The status shows the node as `unavailable` and advises a renewal. A recovery is refused even if no such node
names a leader, because a renewal may restore the quorum without a loss. An expired certificate of the administrator had the same effect on the
advice, and both commands now name it.

**Rejected.** Accepting expired certificates for all calls would make the expiry meaningless.

**Tests.** `internal/admin/expired_certificates_test.go`.

**Cost.** Before a recovery, an expired survivor must be renewed, which needs the authority's key, or stopped.
