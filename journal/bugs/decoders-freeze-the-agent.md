# HEIC and AVIF decoding froze the agent and took gigabytes (files/09, files/08)

Found by an independent tester (a model).

**How it showed.** Six large HEIC photos kept the agent from answering for 15 s. Twelve AVIF photos of 12 megapixels took 4 to 7 GB.

**Cause.** Go cannot preempt compiled WebAssembly, so a garbage collection stopped everything until a decoder returned. The budget
charged 8 bytes per pixel, but a module holds several copies of the image, and its memory is copied whenever it grows.

**Fix.** Both formats are decoded and reduced in child processes of the same executable, and charged their measured peak. The modules
create their own runtime and context, so neither `WithCloseOnContextDone` nor a memory allocator can be set from outside.

On Linux the child is started through `/proc/self/exe`, so it works after the binary is replaced or deleted.

**Failed attempts.** One process per file compiled the module each time, and raised the CPU time of a check of one small file from 1.1 to
5.2 s, so idle processes are now kept for 10 s. A memory limit in the child left the peak of one 12-megapixel AVIF at 852 MiB and tripled its
CPU time; `GOGC=5` gave 853 MiB against 879.

**Tests.** `TestWebAssemblyDecodersRunInAReusedChildProcess`, `TestWebAssemblyDecodersAreChargedTheirMeasuredMemory`.

**Cost.** At 12 megapixels, AVIF files are decoded one at a time and HEIC files two at a time, instead of six. One AVIF above
14 megapixels still exceeds the 640 MB budget by itself.

**Second fix (files/08).** wazero grows a module's memory with `append`. The earlier copies were garbage, but the child's concurrent collection could not finish while
the module ran on its only thread, which is why the limit and `GOGC` had no effect. With `GODEBUG=gcstoptheworld=2`, the allocation itself collects, and the limit then
returns the pages. `TestDecoderProcessOfAVIFPhotoStaysWithinTheMemoryBudget` measures the real process.

| Peak of the child, MiB; CPU-seconds | Before | Stopping collections | With `GOGC=10` | With a limit (chosen) |
|---|---|---|---|---|
| 12 megapixels | 821; 3.4 | 784; 3.8 | 677; 3.7 | 513; 3.8 |
| 12 megapixels, 4:4:4 with transparency | 1,233; 4.5 | | | 714; 5.4 |
| 24 megapixels | 1,560; 5.9 | | | 980; 5.7 |

**Open (files/08).** `TestOneAVIFPhotoFitsTheMemoryBudget` is the expected failure, now at 24 megapixels. The old and the new copy still exist together. wazero avoids that only if the
runtime is configured to reserve the memory, and v0.4.4 of the AVIF module, the only version available, creates its own. Refusing large photos would keep the budget, but is worse than the bug.

**Third attempt (files/08), not kept.** `go:linkname` replaced the module's private runtime with one whose allocator reserves the memory, so that it is never copied.

| Peak of the child for a photo, MiB | As it is | With reserved memory |
|---|---|---|
| 12 megapixels | 496 | 263 |
| 12 megapixels, 4:4:4 with transparency | 709 | 433 |
| 12 megapixels, 10 bits | 671 | 559 |
| 24 megapixels | 963 | 501 |

The module's own memory is 21 bytes per pixel at 8 bits and 30 at 10, so files above about 29 and 13 megapixels would still exceed the budget. That partial gain would make every AVIF file depend
on a private variable of another module. A release of that module that accepts a context would give the same gain safely.
