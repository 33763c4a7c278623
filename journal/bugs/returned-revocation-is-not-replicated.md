# A revocation that returned after a recovery was never replicated

**IDs:** load5/01, load5/02. **Found by** an independent tester (a model), while testing cd48a2b.

**How it showed.** A recovery lost the revocation of an administrator, and the returning nodes brought it back. Her certificate was refused,
but her invitation with `--replace` still took over a studio (01). If another revocation had forked the list, a restore from another
home made her certificate valid again (02).

**Cause.** A list that arrived in a handshake stayed in the node's identity directory. It had no audit event, from which a node learns that an
inviter is revoked, and no backup held it. A roster held only the newest signed list.

**Fix.** From feature level 3, a node commits the lists whose entries the replicated record lacks, with one audit event per entry. It checks
for them every 200 ms, and before an enrollment, a backup and a new list. The record and the rosters hold all signed lists, and a restore
merges them. Adding lists also refuses the administrators' commands that were checked before it.

**The same mistake.** A list that a home delivered to one node reached the others only in a later handshake. The homes that
`cluster certificate issue` and `cluster add` write received only the newest list.

**Rejected by reasoning.** Checking the inviter against the node's own lists at the enrollment: an invitation does not record its
author's generation, the other nodes may lack the list, and the backups would still lack it.

**Tests.** `internal/admin/returned_revocation_test.go`, `TestRevocationForksAreAuditedOnceAndOutliveTheNextList`.

**Cost.** One command at feature level 3, and one field each in the replicated record and the roster. The record keeps each added list until
a restore. The event names no administrator, and has the time of the return. It ends every unused invitation under that name, also
one of a newer certificate.

**Limit.** Below feature level 3, only the rosters hold such a list. A recovery that loses writes raises the level, unless 178d49d performs it
(the known issue release-recovery; this case has no test).
