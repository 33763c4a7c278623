# An agent uploaded to a mix from which it had been dropped

cluster/09. Found by an independent tester (a model).

- **Symptom.** While its session was suspended, an agent withdrew a style, got the confirmation, shared the style again, and sent a
  delta to the mix that it had left. A list could also show a member as active after a command had shown it as dropped.
- **Cause.** The departure was not stored (studio-returns-to-mix.md), and the agent ignored a call's result unless its version
  was newer.
- **Fix.** The stored departure stops the upload. A live mix's record also takes the drops of every result, and keeps them when an
  older event arrives.
- **Test.** `TestOfflineDepartureOutlastsLostState`, `TestDropInTheResultOfACallIsPermanent`.
- **Cost.** None.
