# A node could overwrite the addresses of a concurrent `cluster move`

A lead from a review of the code (by a model). A unit test shows it; it was not reproduced on processes.

**How it showed.** The profile kept the move's `address_changes`, but listed the old addresses, on which the node listens at its next start.

**Cause.** `storeMembers` checked for a move before it took the home's lock. It also compared with the profile as of its own start,
which is later than the read with which the replica resolves addresses.

**Fix.** `storeProfileNodes` repeats the check under the lock, against the address changes that the replica uses. It has no cost.

**Test.** `TestStoredMembersDoNotUndoAConcurrentMove` fails without the check under the lock.
