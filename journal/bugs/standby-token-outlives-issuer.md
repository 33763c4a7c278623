# A standby's token outlived the account that had issued it

- **Found by** an independent tester (a model).
- **Symptom.** After `account remove`, the token admitted a home, which got the studio's keys.
- **Cause.** The invitation did not name its issuer.
- **Fix.** It names the issuer's token, which must still be valid at the join.
- **Cost.** None.
- **Tests.** `TestStandbyTokenEndsWithItsIssuer`.
