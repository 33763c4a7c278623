# A removed account finished calls that it had begun

access/03 and consent/18, found by an independent tester (a model).

**Symptom.** A second owner sent a request's body slowly, was removed, and then obtained a new owner's token. An upload in
progress created a removed account's workspace again.

**Cause.** The token was checked once, before the body was read.

**Fix.** The local API registers each call with its token. A removal, a reset and a sign-out cancel the calls of the tokens that
have ended, and wait for their unary handlers. A body, a handler and a stream's next message all fail after that. The workspace
store refuses a removed account under its mutex.

**Test.** `TestEndedTokenFinishesNoCallThatItBegan` and `TestRemovedWorkspaceIsNotCreatedAgain`.
