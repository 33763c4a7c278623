# Approving an unsealed mix erased the pinned key

tools/06. Found by an independent tester (a model).

- **Symptom.** After the owner approved a mix of 1dd2685, which has no key, the agent sealed its head to any key of that requester
  without asking.
- **Cause.** The approval pinned the mix's empty key, which counts as no pin.
- **Fix.** The approval of an unsealed mix is recorded for that mix alone, and the keyring refuses an empty key. A new key is
  pinned only after the coordinator has accepted the approval, so a command that fails pins nothing.
- **Test.** `TestApprovingAnUnsealedMixKeepsThePinnedKey`.
- **Cost.** None.

The finder's script waits for exactly feature level 2, so a copy that accepts a higher one was run. An independent tester (a model) found it as strict.
