# The decision log

## Problem

A studio's consent was one value in `profile.json`, with a second copy at the coordinator. After a restore on either side, nothing said which
was later. The agent guessed from a file of pending choices, a directory's inode, a marker's creation time, a revision and the IDs of its
last 64 requests. Each guess had a counterexample, and three remained open: a wider consent that undid a later withdrawal, held pairs that
an older copy released, and a replaced home that accepted withdrawals. Approvals, vetoes, pins and workers each had another file with
another merge rule. Deposits leave while the agent is off, so they needed an answer that the coordinator can check.

## Design

Every decision is an immutable record with a random ID, and the coordinator orders the IDs. A restriction applies at once, and any home
that has it commits it whenever the coordinator lacks it. A widening applies only while it is committed, and only its command sends it.
So every fault errs towards sharing less, and merging two homes is a union. `policy.Derive` is the only interpreter.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Bounded commit point | The last 1,024 IDs and a chain hash of the others. A home keeps the whole list, and proves its prefix by the hash. | A version vector needs a new writer ID per process, because a copy cannot know that it is one, so it grows with restarts. A checkpoint record makes every older backup stale at once. |
| The home's list of IDs | Immutable segments of 64, keyed by their chain hash, so a merge is a union. With 1,280 IDs a commit writes under 2 KB. | The whole list in the point wrote 27 KB per commit at that length. |
| Consent from before the log | A baseline that precedes all records. One applies per name: the committed one, else the home's, else a backup's. The same consent is also a restriction. | As an ordinary widening, an old backup's consent would follow later withdrawals. |
| The consent of a join | A record that sets values, but is committed as a restriction, which cannot widen the coordinator's copy. Its ID comes from the key and its order from the certificate. | With a random ID and the present time, a copy that starts later would place the join after an unconfirmed withdrawal. |
| Tokens, workers and models | Their tables hold them. The log holds the revocations, and the digest covers only those. | As widenings they would need the coordinator for `account add` and `account reset`, and one missed addition would end every token. A random token can never undo a revocation. |
| First pins | Local records that are never committed. Two different first pins trust neither. | Each commit changes the token and so repeats the uploads in flight: once per partner, at the peak. |
| Confirming a stale home | Repeating a style's present sharing, as earlier releases documented after a join. | Any widening as a confirmation would admit unknown pairs when the owner only adds a partner. |
| Offline additions to a shared style | They wait, and the style continues with its assigned pairs. | A provisional admission would have to precede restrictions that were stored after it, and a report commits those first. |

## What the property test found

`decisions/property_test.go` runs two homes against a model of the coordinator, with crashes, lost replies, delayed requests, copies, merges and
rollbacks. Its first version let a stale home commit any admission that left the style's digest unchanged. After 1,313 sequences it found
why that is wrong: the assignment changes nothing in that home, but follows a hold that it lacks, and ends the hold after a merge. A stale
home now assigns pairs in a style only if the result has the committed digest. 8,000 sequences then passed, in 13 s.

## On real processes

Each sequence had 30 random steps on two agents and a node: private pairs copied or moved into a shared style, also with new metadata or beside a
shared sketch; additions; SIGKILL; disk images; studio and cluster restores; outages; withdrawing and sharing. A partner requested a mix at every
second step. The check was that none completed after a confirmed withdrawal, or with a revision of more pairs than were ever public.

Two of the first 12 sequences found a released photo ([membership](style-membership.md)). After that fix, 14 sequences passed: 128 mixes completed, 66 were
refused, and 16 waited for the owner of a stale home. The check's first version was wrong: pairs that enter a style while it is private are shared with it.

## Below feature level 4

The catalogue entry is the only evidence of another home, so each start compares it. Two mistakes hid behind that: the home's own digests verified
its pairs despite the gap, and a command without the agent took every published revision for another home's. A hold that changes no shared
revision still leaves no evidence there.

## Open

- `mixes.Runner` still holds the session's state and the instance file.
- A restriction that only one home has is lost with that home, and a home whose key was replaced cannot commit one. No reachable machine has
  the fact, so `studio share` says that the previous consent still applies elsewhere.

## Pause

A pause was only a limit of the machine, so a rolled-back home deposited again although the pause was confirmed. It is now also a record, and a flag
in the commit point's digests, which a stale home adopts. A resume as a widening would fail offline, where a pause also stops mixes of own styles. So it is committed like a
restriction and names the pauses that it ends, and an old home's resume cannot end a later pause.
