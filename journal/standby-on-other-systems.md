# The standby on Windows and macOS

The standby had run only on Linux. Its code was read for file handling and clocks, and Windows builds of its tests ran under Wine 8.
No real Windows or macOS machine was at hand.

| Fault | Found by | Fix |
|---|---|---|
| On Windows, a directory was identified by a file's creation time, which robocopy and backup programs keep. Such a copy counted as its original. | Reading; a test fails without the fix | The file's index is part of the ID. |
| Windows refuses to remove an open file, so deleting a mix failed while the replication read its generator. | Reading; a test fails without the fix | `atomicfile.RemoveAll` retries for 2 s, as `Rename` did. |
| On Windows, nothing made a rename durable, although the standby acknowledges a file after it. | Reading; untested | `MOVEFILE_WRITE_THROUGH` |
| A standby's token outlasted its 24 hours by the time that the agent's machine slept, on Linux too, because Go compared monotonic readings. | Reading; untested | Its expiry has no monotonic reading. |

The lease's safety reads no clock, and the other timers only delay a retry. The digest of a data directory holds no file time.

On macOS, and [formerly on Linux](bugs/changed-attributes-make-a-copy.md), a change of the attributes of `state/directory-id`, as by `chmod -R`, makes the home a copy. That costs a takeover or a
promotion, and no data.

## Running the tests under Wine

Wine 8 needs two aids. A `bcryptprimitives.dll` forwards `ProcessPrng` to `advapi32.SystemFunction036`, and a build overlay sets
`TestDeleteatFallback` in Go's `internal/syscall/windows`. Then the tests of `standby`, `mirror`, `agentclient`, `terms`, `records`, `backup`, `store` and
`workspace` pass. Wine has Windows's sharing modes, but neither NTFS nor its sleep.
