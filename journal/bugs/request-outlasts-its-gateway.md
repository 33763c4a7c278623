# A request outlasted its gateway by 2 s

- **Found by** repeating the new tests with the race detector on one shared core. `goleak` failed package `studio` in one run of
  `TestRoundUnderATightBudgetStartsWithTheDelayedChange`, whose trainer polls while its agent stops.
- **Cause.** A request without a backend waits for one for 2 s, before its body is read. `net/http` notices a closed connection only after the
  body, so `Gateway.Close` did not end that wait.
- **Fix.** `Close` cancels the context of all requests.
- **Test.** `TestClosedGatewayCancelsARequestThatWaitsForABackend`.
- **Cost.** None.
