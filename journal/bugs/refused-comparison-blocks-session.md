# One refusal could stop a session's uploads

A lead of an independent tester (a model), read in the code.

- **Cause.** Nothing is uploaded until the consents are compared in the session, and a refused comparison was not repeated before the next
  session. A catalogue entry that kept failing was repeated in the same goroutine, and held the comparison up too.
- **Fix.** A failed step is repeated from a timer, after at most 30 s, and the loop serves its triggers meanwhile.
- **Test.** `TestSynchronizationIsRepeatedAfterARefusalAndDuringAFailingPublication`.
- **Cost.** A revoked agent logs a warning every 30 s.
