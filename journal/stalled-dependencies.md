# Stalled logs, nodes and hooks

## Problem

Three faults had one form: a process waited for something that neither worked nor failed. A full log pipe blocked a node's Raft loop
while its status said healthy. A node with a stalled `fsync` answered HTTP/2 pings, so a command never tried another. A hook's outage
of 11 s lost its event.

## Logs

| Option | Outcome |
|---|---|
| `O_NONBLOCK` on standard error | Not built: the flag is shared with the parent's descriptor, and regular files ignore it |
| Wait a few milliseconds for each line | Not built: a slow reader would still slow every caller |
| A queue of 1 MiB, flushed for at most 2 s at the exit | Chosen, for services only. SIGKILL or a panic can lose the last queued lines. |

A closed reader was a second case: Go exits on `SIGPIPE` for descriptors 1 and 2 unless the signal is handled.

## Calls without a session

| Option | Outcome |
|---|---|
| A timeout per attempt | Not built: no one value suits both a status and the registration of a large model |
| Ask all nodes at once | Not built: every write would be proposed three times |
| Ask the next node after 1 s, and keep the first attempt | Chosen |

Every call already tolerated a late duplicate, because an attempt's outcome can be unknown. The delay grows with the request's size,
and no attempt starts while a response arrives, so large transfers use one node. A node that stalls in the middle of a backup's stream
is [left after 30 s](bugs/stalled-backup-and-unlimited-downloads.md).

## Hooks

Retrying the oldest event until it succeeds keeps the order, but `test "$SKETCHMIX_EVENT_KIND" = x && send` fails for most events by
design, and would never see another. So failed events are stored apart and retried beside the new ones. The limit is a count of
attempts, because an age would expire during a laptop's holiday. The first version gave a reloaded event the count 0, which moved the
position backwards; the test's power loss showed that.
