# Removed photos returned after a power loss

power/01, found by an independent tester (a model).

**Symptom.** A removed account's photos were back after a power loss, unlisted, and entered later backups. A deleted mix's
generator and `state/store.removed` could stay too.

**Cause.** No directory was synced after an unlink, and no start completed a removal.

**Fix.** Those removals sync their directory. A start deletes the files that a workspace's index lacks, the generators of deleted
mixes and `store.removed`. An account's workspace is now deleted before the account, so an interrupted removal can be repeated. A
backup saves only indexed files.

**Test.** `TestOpenDeletesFilesThatTheIndexHasDropped` and `TestOpenCompletesInterruptedRemovals`. Only the finder's script, on a
loop device, shows the syncs.

**Rejected.** Deleting every workspace without an account at the start would destroy all photos of a studio that lost `identity/`
and joined again before it restored.
