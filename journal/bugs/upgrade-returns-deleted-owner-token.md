# An owner token that was deleted during the upgrade returned

Found by an independent tester (a model).

**How it showed.** The home started as the standby, got the file from the agent, and recorded nothing.

**Cause.** Release 2f407166 stored no hash of the token, so the home counted as one that never had one.

**Fix.** A home that has records but no token at its first start with this release revokes the next token that it receives.

**Cost.** A restored home of that release may replace the token needlessly.

**Test.** `TestOwnerTokenThatIsDeletedBeforeTheUpgradeIsRevoked`.
