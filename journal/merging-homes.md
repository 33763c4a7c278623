# Merging two homes

## Problem

Takeovers under load held, but 16 bugs appeared where a second home, a restore or a damaged file met an older feature. They had three causes: an absence
counted as a deletion, automatic writes shared records with the owner's, and a stale home stored its caution as a decision.

## Files

| Option | Outcome |
|---|---|
| A SHA-256 of each file as its version | Not built. It finds a difference, but not which copy is intact. Every file would also differ from that of a home of 2f407166. |
| **Verify the whole file against its own checksum, and treat a damaged one as absent** | The version and the protocol are unchanged, and repair is the existing union. |

A verification is remembered by inode, size and time, and expires after a day. One comparison repeats at most 32 MiB of expired ones per directory, because
confirmations wait for it. A process verifies everything before its first comparison, so a large home is out of sync for that long. This was not timed.

One-time trainings and kept styles are the exception to "absence is no deletion". They can be computed again, and must vanish with a deleted pair. Their
absence is sent only while the agent has its home and their directory.

## A home that has missed a revocation

It used to delete its tokens, and commit a total revocation. That missed the tokens of a later restore, and made the complete home stale in turn.

| Option | Outcome |
|---|---|
| Repeat the deletion after each merge | Not built. The tombstones still reach the complete home. |
| End the grants that are older than the total revocation | Not built. It needs two homes' clocks. |
| **A local suspension that names its exemptions** | It covers whatever arrives later, deletes nothing, and ends with the missing records. |

The coordinator's digest is a sum of record IDs. A stale home used to keep it unchanged, which was safe only after a total revocation. Now every report adds
its own IDs to the coordinator's sum, so the other home notices them, and the difference from the home's own sum stays constant.

The built-in owner's token is replaced instead of suspended, because trainers and a standby's forwarding need a valid one. That is the one caution that the
complete home's return does not undo.

## What clocks still decide

Two homes that change one key without knowing of each other are ordered by their clocks in a restore. The replication prefers the writes since a takeover.
That rule was not extended to restores: a record does not name its home, so one from an earlier backup with a fast clock would count as the successor's,
and beat the next backup's. A term in each record needs a new format, and a promoted copy's term can be below that of writes which precede it.

## Checks

`TestRandomRecoveriesLoseAndReviveNothing` runs accounts, sessions, workers, photos and generators through promotions, restores into either home, damage and
deleted owner tokens. Its oracle is the list of confirmed commands. It has one clock, a simulated coordinator, and no pairs or lease.
Of its 12 seeds, 10 fail if an absence is sent as a deletion, 7 without the verification, 2 if a merge deletes a duplicate name, 6 without the owner token's
revocation, and 10 if a stale home deletes its grants. It found two further bugs: a restore into a standby left a removed photo on its disk, and an agent
that had lost its keyring while stopped kept its new key as the current one.

It promotes a home only after that has followed. A home that is promoted a second time without a connection in between still prefers its own earlier writes.
