# A join after the loss of the key undid an offline withdrawal

review2-restore/02, found by an independent tester (a model).

- **How it showed.** A style that was withdrawn offline was shared with all again after the join.
- **Cause.** The join read the profile only together with the credentials, so it took the coordinator's consent.
- **Fix.** It reads the consent of a profile without credentials, and merges it as in any other home.
- **Test.** `TestJoiningAfterTheLossOfTheKeyKeepsTheRestrictions`.
