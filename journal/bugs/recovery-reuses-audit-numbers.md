# A recovery with lost writes reused audit numbers

A lead of an independent tester (a model), reproduced on separate processes.

- **Symptom.** Three invitations were exported as the events 5 to 7. After a recovery from a node that lacked them, another event had
  the number 5, so an export with `--after 7` would have missed the next three.
- **Cause.** Only a restore continued above the numbers in the home's rosters. An export did not store the roster either.
- **Fix.** The tick of a recovery carries the home's highest audit number, and the events between show as `lost`. `admin audit --events`
  stores the roster before it prints a page, which also serves a restore.
- **Test.** `TestSecondRecoveryFromAnOlderSurvivorRepeatsNoNumber`.
- **Cost.** One more request for each page of events. Numbers that only another home has seen can still repeat, as in K10.
