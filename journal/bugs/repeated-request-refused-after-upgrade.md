# After an upgrade, an identical request was refused as another one

tools/02. Found by an independent tester (a model).

**How it showed.** A `mix create --id` of 1dd2685, repeated after the upgrade of the agent, got "was used for another request".

**Cause.** The agent added its current `head_key`, and the coordinator compares whole requests.

**Fix.** Since b61840e, the agent answers a known ID from its store, and compares without the fields that it adds itself.

**Test.** `TestRepeatedRequestIsRecognizedAfterAChangeOfTheHeadKey`.

**Cost.** None.

The finder's script waits for exactly feature level 2, so a copy that accepts a higher one was run. An independent tester (a model) found it as strict.
