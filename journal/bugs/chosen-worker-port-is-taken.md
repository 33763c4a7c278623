# A home exited if its chosen worker port was taken before it listened

- **Found by** reading, after `studio.Run` had once ended early in `TestWaitingStandbyStoresRestrictions` on a busy machine. That error was not kept and did not
  recur, so this is only its likeliest cause.
- **Cause.** A home with a standby finds a free worker port, releases it, opens its store, and then listens. The port is in the range of outgoing connections,
  and any of them can take it meanwhile. The home then exited, although its owner had chosen no port.
- **Fix.** The home chooses a port again and repeats the start of its role, up to 3 times in a row. A port that the owner has chosen is still an error.
- **Test.** `TestHomeChoosesAnotherWorkerPortIfItsChoiceIsTakenBeforeItListens`.
- **Left.** The port of the page on the LAN has the same window, once in each process.
- **Cost.** None.
