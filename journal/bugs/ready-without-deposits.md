# `ready` preceded a deposit that partners need

deposits/07, sharing/10 and admin/05, found by an independent tester (a model).

- **Symptom.** The owner turned the machine off, and mixes waited: a smaller model's deposit was missing, or the coordinator refused the deposit. An invitation of a
  revoked administrator caused such refusals for 3 days.
- **Cause.** Readiness covered only existing bases, and counted a refusal as settled. A revocation left the invitation in the state.
- **Fix.** Readiness follows each plan, and needs every expected deposit under the latest announced change. A revocation deletes its administrator's invitations of
  enrolled studios, and each announced change ends the agent's backoff. The expiry of an invitation is such a change: the agent had waited up to an hour
  after it (`TestExpiryOfAnInvitationIsAnnounced`).
- **Cost.** `ready` comes later by the smaller model's training. An invitation from before feature level 5 still blocks until it expires.
- **Tests.** `TestAgentIsNotReadyBeforeTheDepositOfAPartnersSmallerModel`, `TestAgentIsNotReadyWhileItsDepositIsRefused` and
  `TestRevocationOfTheInviterAllowsStandingDeposits`.
