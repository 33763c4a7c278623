# A rebuild of the store returned deleted ledger entries

K19, in part. Recorded by the project's developers (models).

- **Symptom.** After damage or a torn write, the ledger listed uploads of which no byte had been sent, so its total exceeded the bytes
  written.
- **Cause.** A rebuild searches the raw files for each key's newest value, and a deletion leaves none.
- **Fix.** The entry is replaced by a tombstone, which readers skip and which expires as an entry does. Expired entries that return are
  pruned again.
- **Test.** `TestRebuildDoesNotReturnADeletedLedgerEntry`.
- **Cost.** One small record per upload that was abandoned before its first byte. An entry that an earlier release deleted can still
  return.
