# Three faults on slow links

Testers (models) saw the first, read the second in the code, and met the third in an earlier bug's script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A link that broke before a whole deposit had arrived blocked the mix. | `GetDeposit` started again each time. | After a failed attempt it continues in chunks of 8 KiB. Each chunk checks the consent, and only a first one is recorded as a delivery. | `TestDownloadOfADepositResumesOnALinkThatBreaksBeforeItEnds` |
| With a round trip of 3 s, an agent never got a session. | The silence timeout allows for round trips of 400 ms, also before the first response. | Until that response, it includes the whole handshake. Later heartbeats follow each other at any round trip. | `TestSessionStartsAndLastsWithARoundTripAboveTheSilenceTimeout` |
| With 1.1 s of delay each way, `studio pause` exited with 1 as unconfirmed. | It closes the connection to abort an upload, and waited beyond 5 s only for a synchronized session. | It waits up to 30 s while the agent has a connection. | `TestRestrictionWaitsForASlowSessionOnlyWhileConnected` |

The script failed on real processes before the last two fixes, and passes unchanged with them.

- **Cost.** After a failover, a deposit of 27 KB takes four round trips instead of one. A node that freezes after a slow handshake is left up to 4.6 s later.
- **What remains.** A handshake has 5 s. So have a widening, and a restriction without an agent, which takes four round trips.
