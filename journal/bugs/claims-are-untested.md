# No test caught faults in releasing claims, waking offers or superseding a call

Found by seeding bugs into the server (by a model). Each fault only delays an upload until a poll or an expiry, or repeats its bytes, and the tests
waited for the result without a bound.

The new tests run on the simulated clock, so they can bound the delay without depending on the host. Each seeded bug fails one of them.

| Seeded bug | Test |
|---|---|
| `releaseClaim` does nothing | `TestWaitingOfferIsAnsweredAtOnceWhenTheClaimEnds` |
| A release, an upload or a change of the status wakes no offer (three bugs) | The same |
| `supersedeUpload` ends no call, does not wait for its end, or also ends other offers' calls (three bugs) | `TestRepeatedOfferContinuesTheBodyOfACallThatIsStillOpen` |

The server's code was right, and did not change.
