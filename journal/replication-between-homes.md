# Replication between a studio's two homes

## Problem

A standby must take over with the accounts, mixes, generators and training, and the previous agent must return with whatever it wrote
while cut off. A home has records in two stores and five kinds of file. Either home can be killed, lose unsynced writes, or come back from
a disk image.

[Merging two homes](merging-homes.md) has later changed the rules for damaged and absent files, and for repeated accounts and workers.

## Finding what differs

| Option | Why not, or result |
|---|---|
| A change log with a stored cursor | Not built. Each store and directory needs a log that is atomic with its writes, and a rollback makes a cursor claim writes that no longer exist. |
| Sending a backup | Not built. Its cost is the home's size. |
| **Digests in 4,096 buckets, and a set of changed keys in memory** | Nothing is stored, so no crash makes it wrong. Each process reads its home once, and only if it has a standby. |

`BenchmarkReconnection`, with stores in memory, on a Xeon at load 100:

| Mixes, ledger entries | First copy | Reconnection after one change |
|---|---|---|
| 100, 1,000 | 0.02 s | 33 KB, 4 ms |
| 10,000, 100,000 | 1.7 s | 34 KB, 8 ms |
| 100,000, 1,000,000 | 22 s | 42 KB, 14 ms |

A file's digest covers its size and last 4 KB, which hold its checksum, so indexing reads no generator whole. The sender verifies the whole file, and
never replaces a copy with a damaged one.

## Only the agent merges

The first design merged on both sides. But the merge of two mix records prefers the existing one in ties and never clears a field, so the homes
would not have converged. Now the agent reads the follower's different items, merges them with the functions of `studio restore`, syncs,
and overwrites the follower. The homes end equal by construction.

A union was wrong in three cases. Each rule has a test that fails without it.

| Case | A plain union | Rule |
|---|---|---|
| A paused agent resumes and executes a write that its successor has executed | The later clock wins, which undoes a confirmed token | A write after a takeover that the follower has not seen wins |
| A client repeats a local mix, an account or a worker at the successor | Two of them | The follower's is dropped. It leaves the follower first, or its ID would point to nothing. |
| Both choose one number for different local mixes | One is lost | The follower's gets a new number |

A replaced agent must also not read the commit point. It would take its successor's revocation for a missed one, end all tokens, and merge that into
the successor. This was found by reading; four attempts on real processes did not hit it. A changed point is now adopted only after a confirmation.

Several components keep copies of their tables in memory. Instead of a reload path in each, the agent restarts in its process when a merge changes a
table, which needs a write that was never replicated. At first every new standby caused that, because the migrations of its empty home
added records. A follower now runs none.

## Cost

A confirmation is one round trip and one fsync in the standby, which concurrent calls share. Two studios on one machine at load 100 alternated
16-pixel mixes, and only one had a standby. These are the medians of three series of 30, including the command's start:

| Command | Without | With |
|---|---|---|
| `mix create --wait` | 68, 69, 65 ms | 83, 92, 84 ms |
| `mix rename` | 32, 37, 32 ms | 38, 40, 37 ms |

After SIGSTOP of the standby, one mix took 4.1 s and the next 0.08 s. A real LAN was not measured.

## The pairs

The pairs are not copied: an archive has up to 100 GB, and is usually on a share. A successor's scan of a missing, partial or old copy would
withdraw or readmit pairs. So each scan that differs from the previous one first stores a digest of its paths and content IDs, with its home.
Another home's directory counts only once it has that digest. Until then its styles are the recorded revisions, which need no file.

- Comparing with the membership log was the first idea. It misses an old version of a file until that is decoded.
- Remembering a match for ever would trust a copy that was emptied while its home was the standby. A match ends when the other home acts, or when a merge
  brings a later scan of a cut-off agent, whose deletion the successor would otherwise undo. If both homes have changed their own copies, the successor's counts.
- The log can withdraw a pair before the history has the next revision. A successor would then deposit the old training again, so a recorded
  revision is valid only while the log assigns all of its pairs.

## Clients

A redirect cannot help a client whose agent is asleep, so clients learn both addresses in advance, and the standby forwards requests. The listeners
and sessions belong to the process, because an open page must survive its home's change of role. A sleeping machine closes no connection: a
client probes while it waits, and leaves only for a home that answers as the agent. Forwarded requests have their own connections, since an
unread body on the replication's HTTP/2 connection could block the confirmation that it waits for.

A general idempotency key was rejected. A response with a token cannot be replayed, because only its hash is stored. So only reads and requests
for a mix with an ID are repeated after silence.

## Checks

`TestRandomTakeovers` runs writes on both homes, cuts within messages, crashes that drop the store's unsynced writes, and takeovers. It found that an agent
kept a workspace file whose tombstone it had merged. It does not drop unsynced writes of files.
