# The agent refused a volume that belongs to root

**IDs:** field/02. **Found by** an acceptance run.

**How it showed.** With `state/` owned by root and writable by the group, as Kubernetes mounts it, the agent exited at a `chmod`.

**Cause.** Only the owner may change a mode, and the agent took the refusal for fatal.

**Fix.** It then closes the subdirectories that it owns to other users, which protects the same files.

**Test.** `TestStateDirectoryOfAnotherOwnerGetsPrivateSubdirectories`. **Cost.** None.
