# Each retry of a hanging hook delayed new events by a minute

standby/17, found by an independent tester (a model).

- **How it showed.** `mix_complete` reached the hook 60 s late.
- **Cause.** Retries and new events shared one sequence.
- **Fix.** They have one goroutine each.
- **Cost.** Two commands can run at once, and a crash can repeat both.
- **Tests.** `TestHangingRetryDelaysNoNewEvent`.
