# A restored agent uploaded before it had compared its consent

review-consent/05. Found by an independent tester (a model).

- **Symptom.** An agent that was restored from before `--require-approval` uploaded a delta to a mix that waited for approval.
- **Cause.** Work began with the session's first events, and the comparison only after its last one.
- **Fix.** A process trains and uploads for no mix with partners until its first comparison has narrowed the consent. Withdrawals and
  local mixes do not wait.
- **Test.** `TestAgentUploadsNothingBeforeItHasComparedItsConsent`.
- **Cost.** After a start, training begins one round trip after the session has synchronized, instead of with each mix's first event.
