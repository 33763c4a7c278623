# Calls that grew with the consortium and its history

Measurements of 88e3997 with 10,000 studios and 300,000 mixes found six routine calls whose cost grew with one or the other. The
figures here are single runs of one node on 32 vCPUs at a load average of 40 to 140, so bytes are reliable and times are not. "Before"
is the commit before these changes. Each row measures only the call that its change affects.

| Change | Workload | Before | After |
|---|---|---|---|
| The node selects a usage report's period | Empty period, 3,000 mixes | 129,329 bytes | 2,718 |
| Roster deltas | `admin invite`, 2,000 studios (3,000 bytes with none) | 156,172 bytes | 4,042 |
| The same | `cluster status`, 1,000 studios, 24,000 and 33,000 mixes | 547,058 bytes, 4.9 s at 1 Mbit/s | 96,992, 1.1 s |
| No rebuild of an unchanged roster | Idle node of that cluster | 0.28 cores | 0.09 and 0.16 |
| Sweeps begin where the last ended | Idle node, 24,500 mixes | 0.09 and 0.16 cores | 0.03 |
| Index of names | `GetMix` by name, 10,000 records (about 1 ms by number) | 51.9 ms | 1.1 |
| The list's cursor advances in a session | Restart after 3,000 mixes | 654,318 bytes | 7,006 |
| Only a mix's members are fetched | One mix, 2,002 studios (7,400 bytes with 2) | 65,135 bytes | 7,039 |

The 7,006 bytes are the best case, because 3,000 is a multiple of the interval of 100 mixes. The worst adds about 21 KB.

## Decisions

The rejected options were reasoned about and not built.

**Usage.** Creation times are the leader's wall clock and can go back, so a binary search by number would miss mixes. The node keeps
the minimum and maximum time of each 500 mixes in memory. Summing on the node would also shrink a long period, but needs a second
path for older nodes. With a filter, the client's own check covers them.

**The home's roster.** Dropping the refresh from `admin invite` is the cheapest fix, but that refresh is how a withdrawal reaches the
home and survives a restore. "Not modified" does not help either, because every join modifies the roster. Hashed buckets need no
state on the node, but the holders that a day's mixes change would touch nearly all of them. So the node numbers the versions of the
rosters that it serves, and records for each item the version in which it appeared. The digest that names the base also verifies the
result. A delta cannot express a deletion: after a recovery the digest differs, and the client downloads everything.

**The node's roster.** A list of the commands that change the roster would lose a revocation when someone forgets an entry. `Apply`
instead reports a possible change for everything except presence reports and ticks within a term, and for any new holder. A property
test compares the roster before and after every other command.

**A wrong guess.** The roster was taken to be the whole idle cost. A profile afterwards showed 57% in `sweepQueue`, which sorted the
write buffer's deletions of all earlier sweeps on each tick. The lower bound that avoids them is not stored, so `Apply` is unchanged.

**Names.** A stored index needs a migration and a rule for salvage. The one in memory only ever gains entries and each candidate is
read and compared, so a failed write or a rename cannot give a wrong result. The first lookup of a process scans all records.

**Reconnections.** Advancing the cursor from the session's events would save the 210 bytes per mix altogether. But only the list has
the usage that reveals uploads of another agent or a lost store, so the agent copies it every 100 mixes instead.

**Catalogue.** A digest of the catalogue changes with any studio's profile, so "not modified" would rarely hold. The first fix fetched only the members of
successful mixes, but the first mix and each expiry still downloaded everything. The agent now caches entries by studio, and fetches those of a request or
a view. A mix takes 7,457 bytes with 2 and with 2,002 studios. The node searches, in one scan that [yields the lock](overload.md#reads-and-apply): an index
would need a view per studio, because each sees only the styles that are shared with it. Commands list everything by default, so that scripts keep working.

**Large rosters.** A file that is appended to would make each change cheap, but is a new format on the path of every restore. Instead the work is
limited to about 1% of the time. Changes of only the mix number and the holders wait 1 s per 4,000 items, up to a minute, and every other command
still reaches the file within a second. An invitation or a status reuses the home's roster for 1 s per 128 KiB, and concurrent calls share a refresh. Small
consortia have neither delay. Enrolling 10,000 studios took 18 to 38 s, and 349 s for 9,000 with 88e3997.

**Witnesses.** A profile showed their check at 0.5% of a core per 1,000 studios. It now runs only after a command that can change a key or a pin.

**Credits.** Throughput at 1 KB had fallen from 51,000 to 39,000 uploads a second. Profiles of short runs showed no difference, and neither did the benchmark
of `Apply`. The series by second did: it declined as mixes completed. Each new credit scanned the write buffer for expired ones. With one scan per owner
and day, mixes of one round went from 3,800 to 22,500 uploads a second, and the 1 KB load to about 50,000. `Apply` must not scan per command.

**Against other systems.** At 16 and 390 KB, three runs gave 1.6 to 1.8 and 0.65 to 1.1 times the better of etcd and NATS. The release was as slow at 390 KB
in those runs. At 1 KB the better of the two reached 33,400 to 37,600 on another such machine.

A later series alternated with the release on one idle EPYC. At 390 KB it gave 612, 710 and 434 uploads a second against 456, 439 and 557, so
the ratio of 0.65 to 1.1 is that disk's spread and no regression. At 16 KB one pair gave 18,900 against 18,600. At 1 KB it gave 49,700, 50,300 and 49,300
against 46,700, 54,300 and 58,200: a median 8% lower, inside the release's range. In a profiled pair, 45,200 against 43,200, `Apply` took 6% more time per upload, and
no single function stood out. Nothing was changed.

**Scans of the write buffer.** The sweeps, the credits and the style holders had one cause: the buffer is a hash map per key prefix, so a scan compared
all its keys. After 200,000 mixes that was 0.64 of an idle node's 1.05 CPU-seconds in 20 s. A tree would slow every write, and most prefixes are never scanned.
Each prefix now appends its new keys to a list, and a scan merges them into the sorted part once they exceed its square root. A write and a short
scan in 200,000 keys take 5 µs instead of 9 ms (`BenchmarkBufferScan`), and the idle node 0.023 cores instead of 0.058, on two EPYC hosts.
In the first minute after the last mix it still takes 0.06 to 0.08, because it sweeps and writes the roster once.

## What still grows

- A revocation, a removal or a change of consent rebuilds the whole roster, and a home's command then rewrites its copy.
- An idle session costs 3.5 messages a second, which are most of an idle node's CPU time. Its studio's ID enters the log once a second.
- `sendDeletions` scans the agent's records at each connection, and the first status or usage report after a node's start scans its mixes.
