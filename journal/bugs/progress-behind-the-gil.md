# Progress arrived too late when steps held the GIL

connectors/07. Found by an independent tester (a model).

- **Symptom.** A trainer that reported progress between native steps of 5 s lost its task at every round timeout.
- **Cause.** Only the renewal thread sent the fraction. It gave up the GIL at each system call, so one renewal took many steps.
- **Fix.** If no new fraction has left for 2 s, `report_progress` starts a further renewal and waits until its request is sent.
  Waiting for the response, or for the renewal thread, was rejected: either costs up to a second per step.
- **Test.** `test_overdue_fraction_is_sent_before_report_progress_returns`.
- **Cost.** At most one further loopback request every 2 s.
