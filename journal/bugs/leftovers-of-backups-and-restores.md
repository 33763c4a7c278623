# Three faults around backups and restores

**Found by** an independent tester (a model), as leads without scripts.

| Fault | Cause and fix | Test |
|---|---|---|
| A node that was added to a trial wrote scheduled backups. | Only the trial's first nodes had `is_trial`. Its administrator's home now passes it on. | `TestRestoreIgnoresTheRosterOfATrial` |
| A stalled reader of `cluster backup` delayed the purge of deleted heads without limit. | The call pins a snapshot, and HTTP/2 flow control has no timeout. Each write now has 2 minutes. | `TestResponseEndsWhenTheClientStopsReading` |
| A killed restore left keys and a copy of the state in `DIR/.incomplete-*`. | The directory is now locked, and the next command with that `--output` deletes those that are not. | `TestNewHomesDeleteOnlyTheLeftoversOfKilledCommands` |

**Cost.** A backup into a pipe fails if its reader pauses for 2 minutes.
