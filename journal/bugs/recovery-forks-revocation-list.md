# A recovery forked the revocation list, and the longer fork undid the other's revocations

**ID:** operator4/07. **Found by** an independent tester (a model). Release 178d49d has it too.

**How it showed.** A recovery lost two revocations. Another copy of the authority's home then revoked an administrator. When a lost node
returned, or the first copy revoked someone else, that administrator could invite a studio again.

**Cause.** The recovered cluster continued at the survivor's sequence. Every process kept only the list with the highest sequence, and every
handshake spread it. A certificate of a lost generation was also above the new entry, so its revocation had no effect.

**Fix.**

- A process keeps every signed list that has an entry which the newer ones lack. It enforces their union, stores them in
  `identity/revocation-forks.der`, and sends all in each handshake. The next revocation or restore signs the union, which ends the fork. The node
  entries of a cluster that a restore has replaced are excluded, because the restored cluster reuses those names.
- A revocation's sequence is above the Unix time of the cluster's latest recovery or restore, which the roster holds. It therefore covers the
  lost generations, a node that is added later is above the lost entries, and an agent of 178d49d, which keeps one list, takes the new one.

**Rejected by reasoning.** The present Unix time as every sequence: two homes would no longer conflict, which the admission of a node relies on, and a
node that a replaced cluster adds after a restore would be above that restore. A higher sequence without the union: the new list would undo
the lost revocations in the homes that know them.

**Tests.** `TestRevocationsOnBothSidesOfARecoveryStayInEffect` and `internal/pki/revocation_fork_test.go`.
`TestStoredRevocationForksVersion1AreAllEnforced` reads the files of a killed node.

**Cost.** One more file in a home that has seen a fork, and one more certificate per fork in a handshake until the next revocation. A lost entry
also covers a certificate that was issued under its name after the recovery and before any further revocation. A survivor that the lost
history has revoked stays revoked for every process that has seen that list.

A recovery that 178d49d performed left no time in the roster. Without a time, each revocation therefore raises the sequence by 1,000
(`TestRevocationCoversGenerationsLostWithoutATrace`).
