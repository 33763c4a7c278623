# Reconnection storms and call floods

All figures are single runs on a host whose load average was 80 to 200 on 32 cores, so only large differences mean anything.

## Handshakes

After a restart of all nodes, unlimited concurrent handshakes starved Raft. Clients abandoned each after a short time, dialed all nodes, and
tried again within 2 s, so the work was wasted and never ended. Three nodes on one core served 3,000 studios and were killed together:

| | First acknowledgement | Dials end |
|---|---|---|
| Without a limit | 50 to 55 s, when the nodes got more cores | Not within 60 s |
| 100 handshakes per core and second, and a backoff of up to 8 s after a refusal | 10 to 15 s | 25 to 30 s |

The two changes were not measured apart. The alternatives were reasoned and not built:

- A semaphore around the handshake would be held for a round trip, so distant or stalled clients would set the rate.
- A long queue serves hellos whose clients have already left. The queue therefore ends before the client's hedge delay.
- Closing the socket at once is cheaper than the alert, but a TCP proxy in front of a dead node does the same, and that must not raise the backoff.

**Open.** A run with 10,000 studios from one load generator, whose descriptor limit was 20,000, timed out without a result, with and without
the limit. Sessions do not spread over the nodes again after a crash.

## Reads

One of 1,000 studios repeated `ListPartners` on 32 connections per node. Each read holds the lock that `Apply` needs.

| Limit | Others' median upload before and during the flood, ms |
|---|---|
| None | 6.2 and 52 (in another run, 7.8 and 26) |
| One read at a time per studio, charged by the response's size | 3.5 and 12 |
| **The same, charged by its time** | 2.7 and 4.7 |

The size was a wrong guess: a studio with which few others share gets a small response after a scan of all of them. Commands have a limit of
their own, so that a studio's reads cannot delay its withdrawal. That limit first refused at once, which broke a plain script that creates
3,000 mixes on 16 connections, so a command now waits briefly instead. Its effect on other studios is not measured.

**Open.** One large read still blocks `Apply` for its duration, and requests inside a session have no rate.
