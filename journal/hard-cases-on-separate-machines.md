# The hard cases on separate machines

## The question

[where-the-time-goes.md](where-the-time-goes.md) timed the calm peak, without histories. How long do designers wait while the busiest studios change their pairs and lists, when half of the
studios deposit per mix, without deposits, through a leader crash or a takeover, and with more mixes or studios? Which step takes the time, and how far is each load from its limit?

One host cannot answer that. The calm peak alone is 9 s of work for 32 vCPUs, and 40 deposits or five one-time trainings add several times as much. The smallest cluster that can has one machine for
each of the 40 studios and 3 nodes, and one for the standby.
