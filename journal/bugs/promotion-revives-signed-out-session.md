# A promotion revived a session that was signed out

- **Found by** an independent tester (a model).
- **Symptom.** The session of an `https` page worked on a promoted standby that had been off during the sign-out.
- **Cause.** The sign-out was no revocation in the decision log.
- **Fix.** It is one now.
- **Cost.** Such a sign-out waits for one commit, and a home that has missed it suspends all earlier tokens.
- **Tests.** `TestEarlierCopyAcceptsNoEndedSessionOrOwnerToken`.
