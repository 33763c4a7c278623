# A follower fell further behind on a link that resets

ID: replica/12. Found by an independent tester (a model).

The link had five times the load's capacity, yet the gap grew. After a reset, up to 32 MiB of queued appends went out on the new
connection, although they followed lost ones and could only be rejected.

An ended connection now drops its queued appends, and Raft probes at once. Raft repeats a probe of up to 1 MiB after every heartbeat,
which could fill the link again, so a repeated probe carries no entries. The two changes were measured only together: the
tester's script now passes in 42 s, setup included.

Tests: `TestEndedConnectionDropsItsQueuedAppendsAndReportsThem`, `TestRepeatedProbeCarriesNoEntries`. Cost: a lost probe takes one
more round trip.
