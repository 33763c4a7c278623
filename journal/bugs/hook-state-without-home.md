# A dropped hook kept all events after the upgrade

Found by an independent tester (a model).

- **How it showed.** Read in the code: in a studio with a standby, both homes kept the events for a hook of the other.
- **Cause.** The hook state of 2f407166 names no home.
- **Fix.** A home without a hook attributes such a state to the other home, which then uses or ends it.
- **Cost.** The events are kept until the other home has been the agent once.
- **Tests.** `TestHookStateWithoutAHomeEndsOnceNeitherHomeHasAHook`.
