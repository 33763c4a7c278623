# A cluster restore ignored a damaged revocation list

A lead from the code by an independent tester (a model), shown only by a test.

- **How it showed.** After one restore and a flipped bit in the home's `revocations.der`, a second restore succeeded without a word.
- **Cause.** A process ignores a damaged list, because its next handshake supplies another. A restore has no handshake, and the list may be the
  only record of an earlier restore, whose count selects the range of mix numbers.
- **Fix.** Every restore refuses a home whose stored list fails verification, and names the file and the remedies.
- **Cost.** The administrator must replace the file or move it away.
- **Limits.** A command that opens an administrator's home first repairs a damaged list from its rosters: see
  repaired-revocation-list-repeats-mix-numbers.md.
- **Test.** `TestRestoreRefusesAHomeWhoseOnlyRestoreCountIsInADamagedList`.
