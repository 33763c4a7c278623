# The server's tests failed, or hid faults, on a loaded host

W5, W1, W3 and W2. The project's own records admitted them; a reading of those records (by a model) listed them.

## How it showed

40 copies each of `TestEquallySlowNodesKeepTheirClients` and `TestWaitingOfferTakesOverFromFailedSender`, 30 at a time on 2 cores
with `-race`, failed 25 and 20 times. With 6 processes on one core, 72 runs of each passed.

## Cause

The tests were wrong: they assumed that the host never stalls for long enough to cause a real timeout. All 20 failures of the offer test
were `unavailable` from a node that had committed nothing for 2.4 s, and that test's raw client cannot fail over. The reconnections of
the other test that we read followed the same answer, or about 2 s without a byte. Both are the promised reactions to a stall.

The slow-node test has the least margin: each Apply takes 1.8 s, and a node stops serving after 2.4 s without an applied entry. A first
guess was a fault in `lagDetector`, that nodes which slow down at different phases see a faster peer. On a simulated clock, with a
random phase and a random extra delay per node, 0 of 11 runs failed with up to 0.4 s, and 30 of 43 with up to 0.8 s.

## Fix

`runOnSimulatedClock` runs the real replicas, stores, servers and clients in a `synctest` bubble, connected in memory. Time passes only
while everything waits, so load cannot cause a timeout. No limit, delay or assertion of these tests changed.

| ID | Now |
|---|---|
| W5 | Both tests, and two more that depend on timeouts, run on the simulated clock. |
| W3 | The three transfer tests run there once, and must meet every bound. The five attempts are gone. A reset now always discards all unread bytes, which over TCP it did only sometimes. |
| W1 | On the simulated clock, `testNode.GetStatus` hides nothing. `TestOnlyTheNodeWithASlowNetworkShedsItsClients` shows that a degraded network moves a node's clients, and no others. Tests on the real clock still hide a slow disk or network: there the host really is slow, and draining is the right reaction, but not their subject. |
| W2 | `.ci/run` keeps `-p 1` and `nice`. They change no test's workload, fault or limit, only how many unrelated packages compete with it. |

## What failed, and the cost

With several threads, the race detector crashed (`ThreadSanitizer: CHECK failed`), because Go 1.26 runs all timers of a bubble in one
race context (https://go.dev/issue/78156). The tests therefore set GOMAXPROCS to 1 and are not parallel. With `-race` they took 24 s
together on a loaded host. They no longer use TCP, which the package's other tests do.
