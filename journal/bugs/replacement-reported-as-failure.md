# A mix that raced a replacement reported that its training fails

**Found by** a developer (a model), as a lead.

**How it showed.** The requester paused the mix with "its training fails and is being retried" until the next event.

**Cause.** The answer to `GetDeposit` can show a replacement before the session does. The work then ends with an error, which counted as a failure unless the event arrived within the retry interval.
On a congested link it takes longer.

**Fix.** That error has its own kind. The work is repeated, and is reported only if no event has explained it after about a minute.

**Tests.** `TestLateEventOfAReplacementIsNoFailure`, `TestRunsWithAReplacedDepositDownloadNothing`.
