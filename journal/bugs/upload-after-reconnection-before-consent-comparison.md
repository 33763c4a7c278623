# An agent that reconnected uploaded before it had compared its consent

review-third/02, a gap in b29a3ad. Found by an independent tester (a model).

- **Symptom.** While an agent was offline, its owner required approval on a spare machine. The agent returned and uploaded without approval.
- **Cause.** Only the first comparison of a process held back the uploads, and the client repeated open uploads on its next connection.
- **Fix.** The end of a session interrupts the open uploads. They, and new ones, wait for a comparison that began in the next session.
  Training continues meanwhile. The status and each mix show the error of a comparison that fails.
- **Test.** `TestReconnectedAgentComparesItsConsentBeforeUploading`.
- **Cost.** After a failover, uploads resume one round trip after the session has synchronized, instead of with its first message.
