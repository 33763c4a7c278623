# After seven errors, a mix of deposits was never trained again

A lead of an independent tester (a model), from the code.

- **How it showed.** In a test, every later attempt of the generator's task failed before it started. Only a restart of the agent would have ended that.
- **Cause.** Seven errors make the next attempt drop its state. Such a task refuses that, and its count of errors outlived the call.
- **Fix.** A refusal resets the count. The delay between the attempts still grows.
- **Cost.** A preview whose trainer keeps failing is also attempted again.
- **Test.** `TestTaskThatRefusesACleanAttemptIsTrainedInTheNextCall`.
