# A new identity directory was not synced

R50. Found by a developer (a model) who read every direct use of `os` that creates, renames or removes a file in the agent, `pki` and the enrollment.

- **Symptom.** None was seen, because ext4 commits a new directory with any later sync. On another file system, a power loss after a join could lose `identity/` with its key.
- **Cause.** Saving the credentials and a join's pending key used `os.MkdirAll`, which does not sync the parent. The other uses concern caches, staging directories, and deletions
  of files that no record lists.
- **Fix.** Both use `atomicfile.CreateDirectory`.
- **Test.** `TestIdentityFilesAreCreatedOnlyThroughAtomicfile` checks the source. No test simulates such a file system.
