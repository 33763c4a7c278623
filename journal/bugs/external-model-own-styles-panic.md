# An external model with two own styles crashed the agent at every start

connectors/01, found by an independent tester (a model).

**Symptom.** The agent panicked in `splitVector` as soon as the trainer asked for the generator's task.

**Cause.** A further own style has no row, and a local mix no trunk, but nothing refused such a request.

**Fix.** The request is refused. A stored one fails when it reaches its generator. A short vector is an error of the task instead
of a panic.

**Test.** `TestExternalModelWithSeveralOwnStylesIsRefusedOrFails`.
