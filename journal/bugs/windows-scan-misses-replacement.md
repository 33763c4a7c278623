# On Windows, a scan missed a replacement with the same size and modification time

Found by a model that read the code.

- **How it would show.** An archive's extraction replaces a sketch, and restores its size and time. The agent keeps the old hash, so the deposit of the old pair still serves.
- **Cause.** The status of a file had a change time only on Unix.
- **Fix.** It has the `ChangeTime` of `FILE_BASIC_INFO`. The file's index is not used, because network file systems need not keep it stable.
- **Cost.** A scan opens each file once more, and the first one hashes all files again. Neither was measured. A file system without change times, such as FAT, still hides such a replacement.
- **Test.** `TestStatusRevealsAReplacementWithTheSameSizeAndModificationTime`. **It has run only on Linux.** The Windows code was cross-compiled and vetted, and has never run.
