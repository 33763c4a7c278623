# A recovery with lost writes revived keys, invitations and removed studios (load2/03, review2-cluster/02)

Found by two independent testers (models), on separate processes. Both are gaps of 7663b9e.

- **Symptom.** A cut-off leader held uncommitted invitations while the majority revoked a studio. After a recovery from that leader the
  revoked key worked, and the revocation's audit number showed an invitation. And if the survivor had stopped between an invitation
  and its use, the revoked studio joined again with the used token.
- **Cause.** The keys were revoked only if the home had seen more audit events than the survivor's log held, but uncommitted events
  count too. Invitations were kept. Reading the code showed three more of the kind: a removal returned as a revocation, with its heads;
  only the home's latest roster was read, although an earlier recovery may have lost the join of a key that an older survivor has;
  and the recovered cluster claimed to include a lost roster whose counters its uncommitted events had reached.
- **Fix.** The command sends what the newest roster of each history shows as ended. The survivor drops an item only if its committed
  state has a join that follows that roster, by both audit count and time. The recovery's tick then revokes the keys, repeats the
  removals that the log lacks, and ends every unused invitation, as a restore does. Audit events beyond the commit index move above the
  numbers that the home has seen, and the recorded ancestor is the committed roster.
- **Follow-up.** A tester (a model) noticed that a second survivor's audit index could have read the moved events already, and counted them
  twice. The index is now rebuilt after a rollback (`TestAuditIndexCountsAMovedEventOnce`).
- **Rejected.** Always revoking an ended key: `studio join` keeps a home's key, so every studio that was ever revoked and invited again
  could be locked out.
- **Tests.** `TestRecoveryRevokesOnlyTheKeysThatTheLostHistoryHasEnded` (rewritten: it asserted the comparison of the counts),
  `TestRecoveryRepeatsOnlyTheRemovalsThatTheSurvivorLacks`, `TestRecoveryEndsEveryUnusedInvitation`,
  `TestUncommittedAuditEventsMoveAboveTheLostNumbers`, `TestRecoveryReadsTheEndedAccessesOfEveryHistory`.
- **Cost.** After a recovery that warns, unused invitations must be issued again. A committed event that the survivor did not know to be
  committed shows as `lost` and again under a higher number. Optional fields of feature level 3.
