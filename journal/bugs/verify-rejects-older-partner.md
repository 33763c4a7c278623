# `verify` reported a missing row of a private requester beside a partner of 88e3997

- **Found by** an independent tester (a model).
- **Cause.** That release's history omits `is_private`, and three rules took its status as proof that the requester contributes.
- **Fix.** Such a status proves that only for versions at which a newer history shows the requester as not private.
- **Rejected.** Setting the field in the older records, which would make the disclosure rule trust a guess.
- **Test.** `TestStatusOfAnOlderAgentDoesNotShowThatTheRequesterContributes`.
