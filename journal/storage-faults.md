# What storage may assume

Four assumptions of commit 1dd2685 were wrong.

## Pebble reports a damaged blob file as an error

Pebble 2.1.7, the newest release, panics instead, also in its own goroutines.

| Option | Result |
|---|---|
| Recover from the panic | Impossible in Pebble's goroutines |
| Turn blob files off | Existing stores still have them. Not built. |
| Verify each read in the file system layer, and the list of files at open, so that Pebble sees an ordinary read error | Works for reads. The guess that it also covers Pebble's rewriting of blob files was wrong: that panics on any failed read, with `Release called on a BufferPool with in-use buffers`. |
| The same, with Pebble's rewriting off. The store finds sparse files from the keys alone, writes their values again and compacts. | Chosen. A purge of deleted values uses the same code. |

## An error without an errno is corruption

A store of a newer Pebble was set aside. Errors are now marked where damage is detected. A test that removes, truncates and
damages every file of a store showed that Pebble does not mark a missing version marker. Its source shows the same for a truncated
table. The `OPTIONS` file has no checksum and is now deleted before the store opens.

## A sync after a restart makes readable data durable

After a failed `fdatasync`, Linux marks the pages clean, so a later sync writes nothing. Writing the last group again in place might
leave an extent unconverted, so the intact part of the newest segment is copied to a new file. That costs about 16 MiB of writes per
start. The test simulates the kernel's behavior; the fix was not run on a failing device.

## `Delete` frees the space of a large value

Pebble does not know the size of the value, so it sees no reason to compact. A flush now looks the size up without reading the
value, uses `DeleteSized`, and writes no tombstone for a key that never reached Pebble.

## Cost

`BenchmarkPropose` ran alternately with commit 1dd2685, three times each on 8 vCPUs. It includes the changes to recovery.

| Writes per second | Before | After |
|---|---|---|
| 1 KiB, 1,024 clients | 118,000 to 127,000 | 100,000 to 119,000 |
| 16 KiB, 256 clients | 20,500 to 21,700 | 19,700 to 21,500 |
| 390,000 bytes, 48 clients | 680 to 750 | 730 to 1,160 |

The benchmark deletes every value, so the loss in the first row is probably the lookup per deletion. It was not profiled.
