# A test's worker stopped 2 minutes after the test's start

- **Symptom.** With 12 copies on one core, `TestOnlyAnAllowedWorkerImportsAndTrains` failed in 23 of 24 runs, in 22 because the agent ran the worker's training.
- **Cause.** The fixture's one context, whose timeout is meant for one operation, bounded the worker's life and all calls.
- **Fix.** The worker runs until the test ends, and each call has its own timeout. 0 of 12 runs failed.
- **Wrong guess.** That the worker's slot expired in the 500 ms between two polls. Keeping it for 10 s left 12 of 12 failures, and was removed.
