# A capped client dialed again during a slow upload

- **Found by** CI, on a loaded host.
- **Symptom.** `TestUnsubscribedClientStaysWhileItsUploadIsSlow` counted 2 dials.
- **Cause.** At 5,000 bytes/s the cap sent 4,096 bytes every 0.82 s. The node answers only arriving bytes, so a stall of 0.7 s completed the silence
  timeout of 1.5 s. Both the client and the test were wrong: any stall of 1.5 s must cause a dial, so the test cannot use the real clock.
- **Fix.** A burst is at most a tenth of a second's bytes. The test runs on the simulated clock, with the slow link outside the client, because the
  cap waits while it holds a mutex, which stops that clock.
- **Cost.** Below 41 KB/s, packets are smaller: 409 bytes at the lowest cap.
- **Tests.** `TestUplinkCapKeepsItsRateWithShortPauses`, and the test above.
