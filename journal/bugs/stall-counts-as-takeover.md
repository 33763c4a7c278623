# A short stall failed a command as a takeover

clients/04, found by an independent tester (a model).

- **How it showed.** After a stall of 6.5 s, a write failed with "the standby has taken over", although the roles were unchanged.
- **Cause.** An agent has several URLs, and an answer at another one counted as that of the successor.
- **Fix.** The client probes its own URL again before it gives up. Comparing the homes' identities was rejected: a call must also end if only its URL
  has died.
- **Cost.** A call to a sleeping agent follows the takeover up to 3 s later.
- **Tests.** `TestAnswerAtAnotherURLOfAStalledAgentIsNoTakeover`.
