# A join undid a withdrawal

consent/02 = operator/10 = consent/21 = consent/16. Found by an independent tester (a model).

- **Symptom.** After a revocation, a removal or a new authority, `studio join` shared a withdrawn style again, or dropped the policy
  and the named styles' approval.
- **Cause.** With a new key, the join replaced the home's consent by the coordinator's.
- **Fix.** It takes what both allow. Only the default style's list, which the command states, and the owner's pending choices are
  exempt.
- **The same mistake.** A restore after a join into a new home ignored the backup's consent, which may be the only copy of a
  restriction. It now takes the intersection too (`TestRestoreAfterAJoinKeepsTheBackupsRestrictions`).
- **Failed attempt.** Importing the consent package from `enrollment` broke the rule that the coordinator's packages import
  nothing of a studio, so the command passes the merge function.
- **Test.** `TestJoiningAgainKeepsTheRestrictionsThatTheCoordinatorLacks`, `TestEnrollmentKeepsOnlyPendingChoicesOfNamedStyles`.
- **Cost.** None. The coordinator's copy stays wider until the agent connects, and the agent refuses such mixes meanwhile.
- **The tester's script.** Since 7eb587d, `studio share` and `studio policy` on the revoked agent save the change and exit with 1, so
  the setup of consent/02 fails. A copy that accepts that error passes: nothing is uploaded, and the policy stays. The scripts of
  consent/16 and consent/21 pass unchanged.
  The setup of operator/10 fails for the same reason. Its copy accepts that error and also requires that the partner's mix is refused,
  not only that it stays incomplete. It passes, and fails in both cases on 178d49d.
