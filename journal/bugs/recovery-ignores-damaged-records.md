# A recovery from a damaged home undid revocations

recover-damaged-roster. Found by a model that read the code, and reproduced with three nodes.

- **How it showed.** A node missed a revocation, the other two were lost, and one bit of a file in the administrator's home was flipped.
  `cluster recover` exited with 0. With a damaged `latest.roster`, the revoked studio was enrolled again. With a damaged `revocations.der`,
  the revoked administrator's commands succeeded. With intact files, both stayed revoked.
- **Cause.** Both read errors were discarded: the roster's as if it held only mix numbers, and the list's as if a node always had the current one.
- **Fix.** A recovery that may lose writes refuses an unreadable roster before it changes a node, and says how to replace it. A home without
  a valid list takes the newest one of its rosters.
- **Failed attempt.** Taking the list from the rosters did not suffice, because a revocation stored the roster only before its change. It now
  stores it afterwards too.
- **Cost.** The operator must replace or move a damaged roster first. Each certificate revocation makes one more read.
- **Test.** `TestRecoveryThatMayLoseWritesRefusesADamagedRoster`, `TestHomeWithADamagedRevocationListTakesThatOfItsRoster`.
