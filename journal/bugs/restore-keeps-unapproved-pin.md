# A key that was pinned between a join and a restore replaced the backup's pin

A lead of an independent tester (a model), confirmed by the test below.

**Symptom.** A new home pins a requester's first key without an approval. The restore kept that pin, although the backup had pinned another
key, so the agent kept sealing heads to a changed key that its owner had never approved.

**Cause.** The merge of two keyrings always preferred the home's pins.

**Fix.** If the pins differ, neither stays, and the owner must approve the requester's next key. A home that is later than the backup and has
its sealing key keeps its pin.

**Rejected.** Preferring the backup's pin: an earlier release's backup can be older than the home, and would pin a key that the owner has replaced.

**Test.** `TestPinnedKeyThatDiffersFromTheBackupsNeedsApprovalUnlessTheHomeIsLater`.

**Cost.** One further approval for each such partner. A head that was sealed before the restore has left already.
