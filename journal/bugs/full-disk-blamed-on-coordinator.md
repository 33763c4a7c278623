# On a full disk the agent kept running and blamed the coordinator

agent/18, found by an independent tester (a model).

**Symptom.** The agent trained a generator again and again, `mix create` said that a healthy coordinator had not answered, and
shown events were lost and their numbers reused.

**Cause.** A failed write of a generator or of the events was not fatal. `callCoordinator` took every error that was no refusal
for a missing answer, also one of the local work around the call.

**Fix.** Both writes end the agent, like any other of `state/`, and an event is shown only once it is durable. Only the client's
errors count as a missing answer.

**Test.** `TestAgentExitsIfItCannotStoreAGenerator`, `TestFailedWriteOfARequestIsNotBlamedOnTheCoordinator`.

**Cost.** An agent on a full disk exits when a mix needs a generator, and draws nothing until there is space.
