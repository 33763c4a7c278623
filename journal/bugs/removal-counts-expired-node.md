# `cluster remove` counted a node with an expired certificate as healthy

**ID:** operator4/03. **Found by** an independent tester (a model). Release 178d49d has it too.

**How it showed.** One of three certificates expired while its node ran. The removal of another node succeeded, its revocation closed the
peer connections, and the two remaining nodes could not open a new one.

**Cause.** The leader's check counts a node that answers on an open connection. The fix of operator3/01 covered the status, the recovery and the restore only.

**Fix.** `remove` and `replace` first inspect the other voters, as the status does. They refuse if one has an invalid certificate and the healthy
ones are no majority. The leader's check is unchanged.

**Test.** `TestRemovalDoesNotCountANodeWithAnExpiredCertificate`.

**Cost.** A removal waits up to 4 s for another node that is silent.
