# Packages, and what an audit of leftovers found

## Problem

`internal/dataset` had 61 files and 7,991 lines: seven image formats, the cleanup of scans, a cache, the pairing of files and the style definitions. The
models needed only `Pairs`, and linked all of it. Hand-written Go had also grown from 102,968 lines at 88e3997 to over 133,000, and nobody knew how much of
that was predecessors.

## The split

The boundaries come from a type-checked list of the identifiers that each file uses from the others.

| Package | Job |
|---|---|
| `dataset` | Pairs in memory, and writing them as images |
| `dataset/decoding` | Any supported file to cells at model size |
| `dataset/cleanup` | The cells of a scan to ink on white paper |
| `dataset/importing` | One file to one image, here or on a worker, and the cache |
| `dataset/pairfiles` | The directory: matching, sides, definitions, loading |

- `Pairs` kept the short import path, because most callers need nothing else. Moving it would have changed over 290 uses.
- The reduction stays with the decoders. It reads their rows as they arrive, and its fast paths know their pixel layouts.
- Pairing and definitions stay together. A definition's line may name either side of a pair, so both need the matched files.

`TestPartsOfTheSystemImportOnlyLowerParts` keeps the direction. One package broke it: `outputfile` was shared plumbing and imported the studio's drawing code.

## Loops

| Loop | Used for | Why it is not another one |
|---|---|---|
| `parallel.RunIndexes` | Every loop over cores in the coordinator, the codec, the data set and drawing | |
| `training.RunParallel` | Training | It borrows and returns the scheduler's slots between calls. |
| `nodepool.CallAnyNode` | A call to any node or home | |
| `nodepool.DialFirst` | A worker's or standby's connection to a home. Each had its own. | It makes one pass, and returns the connection. |
| The supervisor of `client` | The studio's session | [It moves a session](revocation-and-restore.md#two-failover-loops-remain), and returns to the node that holds a partial upload. |

## The audit

Wrong guess: much of the growth would be dead. It is features.

| Check | Found |
|---|---|
| `deadcode` from all commands | 10 functions, all of them helpers of tests |
| Fields that are written and never read, RPCs and enum values without a user | 3 status fields. Nearly all others are map keys, measurements of tests, or fields of the API. |
| Runs of 6 identical lines outside imports, tests and generated code | None |
| Fallbacks for programs older than 88e3997 | 8, about 35 lines |
| Fixtures of commits between releases | 18. Without the five whole consortia, the tests lost no statement of a migration. |

The tests of the end log, the profile and the revocation forks read only such fixtures, and ignored those of 88e3997 beside them. They now read the release's.
