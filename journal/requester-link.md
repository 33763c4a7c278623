# The requester's link during a burst of mixes

## Problem

A requester behind 1 Mbit/s had 100 concurrent mixes with five partners, whose deposits of 53 KB in all ended 1.5 s into the burst. The mixes took over a minute instead of 7 s, and a
restriction took 27 s or failed. [An earlier fix](bugs/ended-deposit-makes-calls-quadratic.md) had left most of the 7 MB unexplained.

A build that logged each call showed them. The figures are single runs on a loaded host.

| Received | Before | After |
|---|---|---|
| Answered `GetDeposit` calls | 1,722 with 608 KB | 1,493 with 173 KB |
| Cancelled `GetDeposit` calls, whose answers nobody reads | 1,070 | 830 |
| The session's events and versions | 637 KB | 677 KB |
| Other answers | 305 KB | 295 KB |
| The remainder: those unread answers, and framing | 5,870 KB | 203 KB |
| In all | 7,424 KB | 1,348 KB |

A call that named an ended deposit as held got the whole replacement, which it could not use yet. Each replacement also restarted its mix's work, which cancelled the calls and freed their slots
while the bytes were still in flight. So every mix downloaded every new deposit, and discarded it.

## Downloads

| Option | Outcome |
|---|---|
| Hold a cancelled download's slot for 2 s | Tried earlier without a gain, because most downloads were answers to calls that held no slot. |
| Replace all ended deposits of a mix at its first refused call | Not built. It would save some restarts, but no download. |
| **`required_digest`, and one download per deposit that outlasts its mix's work** | A node sends contents only to a call that asks for that very deposit, and only one call asks. |

The two parts were not measured separately. The mixes now take 18 to 21 s, against 66 to 69 s. That is still above 7 s: such a mix is no valid origin, so the requester trains 500 styles instead of 5.
Each also costs about 5 KB of further events and small answers.

## Restrictions

A restriction shared the connection's 128 streams, and its answers waited behind a window of 1.1 MB.

| Option | Outcome |
|---|---|
| Admit fewer other calls | Not built. One download or the session alone can queue 1.5 s, and a small limit slows a burst on a long link. |
| A permanent second connection | Not built. It doubles the idle connections, and the handshakes after a restart of the cluster. |
| A second connection whenever another call is open | Not built. Every session begins with several calls. |
| **Repeat the call on a second connection once it is overdue, and other bytes have moved meanwhile** | A slow node gets no further handshake. Every such call already tolerates a failover. |

The restriction now takes 0.4 to 0.6 s, against 27 s, and a failure after 31 s. Behind 1,000 requests the coordinator confirms it after 0.4 s too. `studio share` with a list then prints its result,
and takes up to 6 s more for its check of the names, which is an ordinary call. The cost is one handshake, and the node closes that connection after 10 s without a call. A queue in the
link's own router still delays both connections.
