# An `http` session outlived the sign-out of the session that made it

A lead of an independent tester (a model).

- **Symptom.** A session that a lasting session had opened on the loopback address stayed valid after that one signed out.
- **Cause.** A session did not record which token had opened it.
- **Fix.** Each session that ends with the agent keeps its parent's hash in memory, and a sign-out ends both.
- **Test.** `TestClosingASessionEndsTheSessionsThatItOpened`.
- **Cost.** None.
