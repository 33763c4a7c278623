# A fenced agent confirmed revocations that were not in force

clients/01, found by an independent tester (a model).

- **How it showed.** `worker revoke`, `worker deny-sketches` and `account remove` exited with 0 in a copy of a running home.
- **Cause.** Their handlers lacked the check of the others.
- **Fix.** The one path of all restrictions has it.
- **Cost.** During an outage, these commands return after 6 s. The revocation is enforced before that.
- **Tests.** `TestRevocationsOnAFencedAgentFail`.
