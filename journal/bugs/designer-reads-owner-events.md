# A designer could read the owner's events

A lead of an independent tester (a model).

- **How it showed.** `ListEvents` gave a designer `holder_revoked`, which names the studios that hold a style, and the events about held and shared pairs.
- **Cause.** Every event without a mix counted as one of the agent's condition.
- **Fix.** A list names the kinds that a designer gets, so a new kind is for owners.
- **Cost.** None.
- **Test.** `TestDesignerReadsNoEventAboutTheOwnersSharing`.
