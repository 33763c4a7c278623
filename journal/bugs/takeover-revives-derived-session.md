# A takeover revived a session that a sign-out had ended

- **Found by** an independent tester (a model).
- **Symptom.** A session of the standby's process worked again once that home was the agent.
- **Cause.** A sign-out deleted derived sessions only in its own process.
- **Fix.** A derived session is valid only while its parent is.
- **Cost.** None.
- **Tests.** `TestTransientSessionEndsWithItsParentInAnotherProcess`.
