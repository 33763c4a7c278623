# A worker lost its agent in a takeover soon after `standby add`

Found by an independent tester (a model).

**How it showed.** The agent was killed about 4 s after a standby had joined on another port. A running worker never found the successor.

**Cause.** A worker learned the standby's addresses only from the answer to a poll for a task, which takes up to 10 s. A busy worker, or one outside its active hours, sent none. The agent itself could admit the
standby before that had published its addresses, and then read them up to 10 s later.

**Fix.** Every worker keeps one request open, which the agent answers within 50 ms of a change. It replaces the relay's poll. A standby that is not yet synchronized publishes its addresses before it follows.

**Cost.** One request per worker and 5 s. While the coordinator is unreachable, a standby that is out of sync begins to follow up to 6 s later.

**Tests.** `TestWorkerWithAPendingPollFindsALaterStandby`, `TestAgentAnswersAWorkersAddressPollOnceTheStandbyHasAddresses`.
