# An approved mix asked for its approval again

Found by an independent tester (a model), in [the last promise check](../promise-check-round-end.md).

- **How it showed.** A deleted pair ended a deposit between an approved mix's version and its completion. The owner got a second `approval_requested`, and the requester read that the owner had not approved. The mix completed by itself.
- **Cause.** The coordinator keeps no approval, so it asks for one with each replacement, and the agent repeats the stored one. The event and the view read only the coordinator's flag.
- **Fix.** Both ignore that flag if the decision log has the approval. A changed key still asks. The requester cannot know of the approval, so its explanation names both causes.
- **Test.** `TestEndedDepositRequestsNoSecondApproval`.
- **Cost.** None. `admin` commands still show the coordinator's flag.
