# A recovery with lost writes revived a revoked studio's key

Found by the project's developers (models), on separate processes.

- **Symptom.** One studio was revoked and another removed while a node was down. After a recovery from that node, both were enrolled
  again, although the home's roster showed both changes. The command had only warned that writes are lost.
- **Cause.** Only a restore applied the home's roster.
- **Fix.** The tick of the recovery lists the keys that the roster shows as ended. If the home has seen more audit events than the
  survivor, each studio that still has such a key is revoked.
- **Tests.** `TestRecoveryRevokesOnlyTheKeysThatTheLostHistoryHasEnded`, `TestSecondRecoveryFromAnOlderSurvivorRepeatsNoNumber`.
- **Cost.** A studio whose new key was lost needs another invitation, as before.
- **Left.** A removed studio returns as revoked and keeps its heads until the removal is repeated. A revoked invitation is valid again until
  it expires, because a roster holds no invitations. Both are among the writes that the warning announces as lost.
- **Later.** [The comparison of the counts was wrong, and both remaining cases were fixed](recovery-revives-ended-access.md).
