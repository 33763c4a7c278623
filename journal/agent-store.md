# Confining damage in the agent's store

## Problem

In 1dd2685 everything was in one Pebble database. One damaged byte stopped the agent, and the message advised moving the
directory away, which discarded every generator. A generator cannot be trained again after 7 days, or once its model is retired.

## Options

These were compared by reasoning, not by measurement.

| Option | Cost of one damaged byte | Why not |
|---|---|---|
| A file per record | That record | Each round would need separate fsyncs for the delta, the record and the ledger. |
| An own append-only log | That record | It needs its own compaction, and an index of two years of ledger entries in memory. |
| Salvage with Pebble's table and log readers | A block of a table. All of the table if its index or footer is hit. | Kept only for format version 1, which allows nothing better. |
| **Generators in files, and records in self-describing envelopes inside Pebble** | That generator or record | Chosen. |

An envelope holds a magic number, a sequence number, the key, the value and a CRC, which adds 24 bytes and a second copy of the
key. Compression is off. A rebuild searches the raw bytes of all tables and logs, and keeps the newest value of each key, so it
needs neither the manifest nor an index block. It does not see deletions. That is harmless, because it keeps only mix records,
which are never deleted, and ledger entries, of which a resurrected one overstates what was sent.

A generator's file also holds its mix's record, so the generators alone restore a drawable list of mixes.

## Damage that Pebble does not report

Pebble treats a bad checksum near the end of a log or a manifest as an interrupted write, and drops what follows. The store
therefore compares, before it opens the database, the newest envelope in the raw logs with the newest that Pebble's reader
reaches. A torn write after a power loss can trigger the same rebuild. That costs the downloaded versions and the local state of
the live mixes, and no saved data.

## The local state

The head, its optimizer and the live generator survive a restart, but are not written in each round: they would be part of the
fsync on which the upload waits. They are written every 2 seconds and when the agent stops. An older state is still correct,
because the head's last task takes the steps that the state lacks.

The error feedback is stored with the number of committed contributions to which it belongs. If the coordinator counts another
number, a committed delta has carried that residual already, and it is dropped instead of being sent twice.
