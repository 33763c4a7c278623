# A trainer exited after it was suspended within a request

A lead of an independent tester (a model), reproduced with a delay of 32 s between the headers and the body of `AcquireTask`.

- **Cause.** The agent answered its read timeout with `deadline_exceeded`, which the Python client takes for a refusal.
- **Fix.** The agent answers `unavailable`, which released clients repeat too.
- **Test.** `TestRequestWhoseBodyTimesOutCanBeRepeated`.
- **Cost.** None.
