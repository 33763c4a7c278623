# A revoked administrator kept her calls and invitations

**IDs:** access/02, access/04. **Found by** an independent tester (a model).

**How it showed.** A call whose body came after the revocation returned a backup or removed a studio. An invitation with `--replace` took
over a studio after its author was revoked.

**Cause.** The list was checked once, before the body. Nothing tied an invitation to its administrator.

**Fix.** Adopting a list ends the contexts of the calls that it covers, and so does the certificate's expiry. The body then fails. Every
read and change also checks the replicated list after a linearizable read. From feature level 3, a command names that list, and is
refused and repeated if another has replaced it, so a paused node cannot apply it later. Before a node proposes an enrollment, it looks up the inviter
and later revocations in the audit events, which also covers invitations that 178d49d stored.

**Tests.** internal/admin/revoked_administrator_test.go, `TestDelayedCommandOfAnAdministratorIsRefusedAfterARevocation`.

**Cost.** One linearizable read for each change. Revoking `admin admin` also ends that home's own unused invitations.
